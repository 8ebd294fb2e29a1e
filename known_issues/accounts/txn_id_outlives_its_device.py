"""An acknowledged message reaches the room, and an acknowledged to-device message its device.

A bot logs in as the device BOT, sends with transaction id 1, and logs out, which deletes the device. Its next run does
the same with other content. That is a new device, so by the spec the requests are distinct. With --control the second
run takes another device id.
"""

from acc import CONTROL, history, in_room, join, judge, world


async def check() -> list[str]:
    async with world(single=True) as w:
        ann, bob = await w.users("ann", "bob")
        room = await ann.create_room()
        await join(bob, room)
        for run in [1, 2]:
            name = f"BOT{run}" if CONTROL else "BOT"
            known = [it["device_id"] for it in (await ann.must("GET", "/devices"))["devices"]]
            assert name not in known, "the logout left the device"
            bot = await ann._start("/login", ann.password_auth() | {"device_id": name})
            message = {"msgtype": "m.text", "body": f"run {run}"}
            print(run, await bot.must("PUT", in_room(room, "send", "m.room.message", "1"), message))
            await bot.must("PUT", "/sendToDevice/org.example.note/1", {"messages": {bob.user: {"*": {"run": run}}}})
            await bot.must("POST", "/logout", {})
        said = [it["content"]["body"] for it in reversed(await history(bob, room)) if it["type"] == "m.room.message"]
        notes = [it["content"]["run"] for it in (await bob.sync())["to_device"]["events"]]
        print("room:", said, "inbox:", notes)
        wrong = [] if said == ["run 1", "run 2"] else ["the second message got 200 and is not in the room"]
        return wrong + ([] if notes == [1, 2] else ["the second to-device message got 200 and never came"])


judge(check)
