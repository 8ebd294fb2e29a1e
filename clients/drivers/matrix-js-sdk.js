// One matrix-js-sdk device, started as Element Web starts it: with lazy-loaded members.

import { serve } from "./lines.js";
import { ClientEvent, createClient } from "matrix-js-sdk";

const [baseUrl, user, password] = process.argv.slice(2);
const session = await createClient({ baseUrl }).loginRequest({
  type: "m.login.password",
  identifier: { type: "m.id.user", user },
  password,
});
const { device_id: deviceId, access_token: accessToken } = session;
const client = createClient({ baseUrl, userId: user, deviceId, accessToken });
await client.initRustCrypto({ useIndexedDB: false });

// Rooms are updated before device lists, so members are read only once a whole answer is applied.
const members = new Map();
const noteMembers = (room) =>
  members.set(room.roomId, room.getJoinedMembers().map((member) => member.userId));
client.on(ClientEvent.Sync, () => client.getRooms().forEach(noteMembers));
await client.startClient({ lazyLoadMembers: true });

await serve(
  { device: deviceId, token: accessToken },
  {
    join: async ({ room }) => void (await client.joinRoom(room)),
    send: async ({ room, body }) => (await client.sendTextMessage(room, body)).event_id,
    members: ({ room }) => members.get(room) ?? [],
    messages: ({ room }) => {
      const events = client.getRoom(room)?.getLiveTimeline().getEvents() ?? [];
      return events.map((event) => event.getContent().body);
    },
  },
);
process.exit();
