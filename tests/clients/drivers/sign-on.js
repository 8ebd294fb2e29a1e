// A phone's browser, an OpenID Connect provider, and a balancer that sends each request to the next worker.

import { serve } from "./lines.js";
import { execSync } from "node:child_process";
import { readFileSync } from "node:fs";
import { createServer, request } from "node:http";
import https from "node:https";
import { buffer, text } from "node:stream/consumers";
import Provider from "oidc-provider";
import { chromium } from "playwright-core";

const [publicUrl, issuer, app, certificate, secret, ...workers] = process.argv.slice(2);
const pem = readFileSync(certificate);
const listen = (url, handle) =>
  https.createServer({ key: pem, cert: pem }, handle).listen(new URL(url).port, "127.0.0.1");
createServer((_, answer) => answer.end("The app")).listen(new URL(app).port, "127.0.0.1");

let turn = 0;
listen(publicUrl, async (asked, answer) => {
  const [{ url, method, headers }, body] = [asked, await buffer(asked)];
  const pass = () =>
    request(workers[turn++ % workers.length] + url, { method, headers, agent: false })
      .on("response", (got) => got.pipe(answer.writeHead(got.statusCode, got.headers)))
      .on("error", (error) => (error.code === "ECONNREFUSED" ? pass() : answer.destroy()))
      .end(body);
  pass();
});

// A subject is `number:name`, so that two people can present one name.
const provider = new Provider(issuer, {
  clients: [
    {
      client_id: "halyard",
      client_secret: secret,
      grant_types: ["authorization_code", "refresh_token"],
      redirect_uris: [`${publicUrl}/_matrix/sign-on/callback/oidc`],
    },
  ],
  claims: { profile: ["name", "preferred_username"] },
  findAccount: (_, sub) => ({
    accountId: sub,
    claims: () => ({ sub, name: "Known <b>There</b>", preferred_username: sub.split(":")[1] }),
  }),
  // Its own pages load a font from the web.
  features: { devInteractions: { enabled: false } },
  renderError: (context, error) => void (context.body = error),
});
const provide = provider.callback();
listen(issuer, async (asked, answer) => {
  if (!asked.url.startsWith("/interaction/")) return provide(asked, answer);
  const accountId = new URLSearchParams(await text(asked)).get("subject");
  if (!accountId) {
    const form = `<form method=post><label>Subject<input name=subject></label><button>Go</button>`;
    return answer.setHeader("Content-Type", "text/html").end(form);
  }
  const grant = new provider.Grant({ accountId, clientId: "halyard" });
  grant.addOIDCScope("openid profile offline_access");
  const consent = { grantId: await grant.save() };
  await provider.interactionFinished(asked, answer, { login: { accountId }, consent });
});

const browser = await chromium.launch({
  executablePath: execSync("command -v chromium").toString().trim(),
  args: [
    "--disable-gpu",
    "--disable-quic",
    "--no-proxy-server",
    "--host-resolver-rules=MAP localhost 127.0.0.1, MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
  ],
});
const page = await browser.newPage({
  viewport: { width: 320, height: 568 },
  isMobile: true,
  ignoreHTTPSErrors: true,
});
page.setDefaultTimeout(60_000);
await page.addInitScript(() => (window.onAuthDone = () => document.body.append("authDone")));

async function look() {
  const seen = await page.evaluate(() => ({
    url: location.href,
    title: document.querySelector("h1")?.innerText,
    text: document.body.innerText,
    fits: document.documentElement.scrollWidth <= 320,
  }));
  const folder = process.env.SIGN_ON_SCREENSHOTS;
  if (folder && seen.title) {
    await page.screenshot({ path: `${folder}/${seen.title}.png`, fullPage: true });
  }
  return seen;
}

await serve(
  {},
  {
    forget: () => page.context().clearCookies(),
    open: ({ url }) => page.goto(url).then(look),
    async press({ button, fields }) {
      for (const [label, value] of Object.entries(fields)) await page.getByLabel(label).fill(value);
      const loaded = page.waitForEvent("load");
      await page.getByRole("button", { name: button, exact: true }).click();
      return loaded.then(look);
    },
  },
);
