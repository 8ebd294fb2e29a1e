// One matrix-js-sdk device, started as Element Web starts it: with lazy-loaded members.

import { serve } from "./lines.js";
import { ClientEvent, EventTimeline, EventTimelineSet, createClient } from "matrix-js-sdk";

const [baseUrl, user, password] = process.argv.slice(2);
const session = await createClient({ baseUrl }).loginRequest({
  type: "m.login.password",
  identifier: { type: "m.id.user", user },
  password,
});
const { device_id: deviceId, access_token: accessToken } = session;
let recoveryKey;
const cryptoCallbacks = {
  getSecretStorageKey: async ({ keys }) => [Object.keys(keys)[0], recoveryKey],
};
const client = createClient({ baseUrl, userId: user, deviceId, accessToken, cryptoCallbacks });
await client.initRustCrypto({ useIndexedDB: false });
const crypto = client.getCrypto();

// Rooms are updated before device lists, so members are read only once a whole answer is applied.
const members = new Map();
const noteMembers = (room) =>
  members.set(
    room.roomId,
    room.getJoinedMembers().map((member) => member.userId),
  );
client.on(ClientEvent.Sync, () => client.getRooms().forEach(noteMembers));
await client.startClient({ lazyLoadMembers: true });

const callIn = (room) => client.matrixRTC.getRoomSession(client.getRoom(room));

await serve(
  { device: deviceId, token: accessToken },
  {
    join: async ({ room }) => void (await client.joinRoom(room)),
    join_call: async ({ room, sticky }) => {
      const transports = await client._unstable_getRTCTransports();
      const pace = { delayedLeaveEventDelayMs: 4000, delayedLeaveEventRestartMs: 500 };
      callIn(room).joinRoomSession(transports, sticky ? transports[0] : undefined, {
        ...pace,
        unstableSendStickyEvents: sticky,
      });
      return transports;
    },
    call_members: ({ room }) => callIn(room).memberships.map((member) => member.deviceId),
    send: async ({ room, body }) => {
      // The library encrypts without waiting for a key query that its last sync set off. A person
      // is slower than that query and a test is not. This asks for nothing that it hadn't queued.
      await crypto.outgoingRequestsManager.doProcessOutgoingRequests();
      return (await client.sendTextMessage(room, body)).event_id;
    },
    chat_with: async ({ name }) => {
      const { results } = await client.searchUserDirectory({ term: name });
      const content = { algorithm: "m.megolm.v1.aes-sha2" };
      const created = await client.createRoom({
        is_direct: true,
        preset: "trusted_private_chat",
        invite: results.map((person) => person.user_id),
        initial_state: [{ type: "m.room.encryption", state_key: "", content }],
      });
      return created.room_id;
    },
    // As Element Web asks, through all pages.
    search: async ({ term, room }) => {
      const filter = { limit: 10, rooms: room ? [room] : undefined };
      const found = await client.searchRoomEvents({ term, filter });
      while (found.next_batch) await client.backPaginateRoomEventsSearch(found);
      const bodies = ({ context }) => context.getTimeline().map((event) => event.getContent().body);
      const results = found.results.map((result) => ({
        body: result.context.getEvent().getContent().body,
        timeline: bodies(result),
      }));
      return { count: found.count, highlights: found.highlights, results };
    },
    members: ({ room }) => members.get(room) ?? [],
    unread: ({ room }) => client.getRoom(room)?.getUnreadNotificationCount(),
    membership: ({ room }) => client.getRoom(room)?.getMyMembership(),
    messages: ({ room }) => {
      const events = client.getRoom(room)?.getLiveTimeline().getEvents() ?? [];
      return events.map((event) => event.getContent().body);
    },
    set_up_recovery: async () => {
      const key = await crypto.createRecoveryKeyFromPassphrase();
      recoveryKey = key.privateKey;
      await crypto.bootstrapCrossSigning({});
      const createSecretStorageKey = async () => key;
      await crypto.bootstrapSecretStorage({ createSecretStorageKey, setupNewKeyBackup: true });
      return [...recoveryKey];
    },
    recover: async ({ key }) => {
      recoveryKey = Uint8Array.from(key);
      await crypto.userHasCrossSigningKeys();
      await crypto.bootstrapCrossSigning({});
      await crypto.loadSessionBackupPrivateKeyFromSecretStorage();
      return (await crypto.restoreKeyBackup()).imported;
    },
    // As Element Web does when its user goes idle. It takes effect with the next poll.
    set_sync_presence: ({ presence }) => client.setSyncPresence(presence),
    set_presence: ({ presence, message }) => client.setPresence({ presence, status_msg: message }),
    presence: ({ user }) => [
      client.getUser(user)?.presence,
      client.getUser(user)?.presenceStatusMsg,
    ],
    dehydrate: () => crypto.startDehydration(),
    log_out: async () => void (await client.logout(true)),
    // As Element Web's panel of notifications asks.
    mentions: async () => {
      const set = new EventTimelineSet(undefined, { timelineSupport: true });
      const timeline = set.getLiveTimeline();
      client.setNotifTimelineSet(set);
      timeline.setPaginationToken("end", EventTimeline.BACKWARDS);
      while (await client.paginateEventTimeline(timeline, { backwards: true, limit: 2 }));
      return timeline.getEvents().map((event) => event.getContent().body);
    },
    preview: ({ url }) => client.getUrlPreview(url, Date.now()),
    signed_by_owner: async ({ user, device }) =>
      (await crypto.getDeviceVerificationStatus(user, device))?.signedByOwner,
  },
);
process.exit();
