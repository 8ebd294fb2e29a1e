//! Users report events, rooms and users. The answer does not tell whether a room or a user exists.

use halyard_cluster::unless;
use halyard_http::{ApiResult, Client, Ctx, Routes};
use halyard_model::{Error, Membership, Result};
use halyard_protocol::{
    Viewer,
    history::{ReadEvent, RoomOf},
    reports::{FileReport, FileReportLater, REPORTS, Report},
};
use ruma::api::client::{
    reporting::report_user::v3 as of_user,
    room::{report_content::v3 as of_event, report_room::v3 as of_room},
};

const LONGEST_REASON_BYTES: usize = 8 << 10;

pub fn routes() -> Routes {
    Routes::new().ruma(of_event).ruma(of_room).ruma(of_user)
}

async fn file(ctx: &Ctx, report: Report) -> Result<()> {
    if report.reason.as_ref().is_some_and(|reason| reason.len() > LONGEST_REASON_BYTES) {
        return Err(Error::too_large(format!("A reason has at most {LONGEST_REASON_BYTES} bytes")));
    }
    let (cluster, partition) = (&ctx.cluster, ctx.cluster.partition_of(REPORTS));
    match unless(|| cluster.is_down(partition), cluster.write(FileReport(report.clone()))).await {
        Some(filed) => filed,
        None => cluster.write(FileReportLater(report)).await,
    }
}

async fn of_event(ctx: Ctx, request: Client<of_event::Request>) -> ApiResult<of_event::Response> {
    let (Client { user: reporter, body, .. }, log) = (request, ctx.feed.current());
    let (room, event, reason) = (body.room_id, body.event_id, body.reason);
    let (own, entry) = futures::try_join!(
        ctx.cluster.read(&log, RoomOf { room: room.clone(), user: reporter.clone() }),
        ctx.cluster.read(&log, ReadEvent { room: room.clone(), event: event.clone() }),
    )?;
    let seen = own.zip(entry).filter(|(own, entry)| {
        own.membership() == Some(Membership::Join)
            && Viewer { user: &reporter, memberships: &own.memberships }.can_see(entry)
    });
    let (_, entry) =
        seen.ok_or_else(|| Error::not_found("You are not in the room, or see no such event"))?;
    let user = Some(entry.event.event.sender.clone());
    file(&ctx, Report { reporter, reason, event: Some(event), room: Some(room), user }).await?;
    Ok(of_event::Response::new())
}

async fn of_room(ctx: Ctx, request: Client<of_room::Request>) -> ApiResult<of_room::Response> {
    let (reason, room) = (Some(request.body.reason), Some(request.body.room_id));
    file(&ctx, Report { reporter: request.user, reason, event: None, room, user: None }).await?;
    Ok(of_room::Response::new())
}

async fn of_user(ctx: Ctx, request: Client<of_user::Request>) -> ApiResult<of_user::Response> {
    let (reason, user) = (Some(request.body.reason), Some(request.body.user_id));
    file(&ctx, Report { reporter: request.user, reason, event: None, room: None, user }).await?;
    Ok(of_user::Response::new())
}
