//! Binds the log's calls to its leader and to the map's keeper.

use std::sync::Arc;

use halyard_cluster::{
    admin::{self, AuditAll, NoDiskWentBack},
    calls::{GetFrontier, Heartbeat, Petition, ReportLoss},
    frontiers::RenewFrontier,
    room,
};
use halyard_wire::{Message, Network};

use crate::{
    audits::Audits,
    copies, grants,
    leader::Leader,
    machine::Entry,
    map::Keeper,
    recovery::{Peek, Peeked, Renew, Reshape, Suspend, SuspendAgain},
    rosters,
};

pub fn register(network: &Network, leader: &Arc<Leader>, keeper: &Arc<Keeper>) {
    serve(network, leader, async |leader, GetFrontier| leader.fence().await);
    serve(network, leader, async |leader, known: RenewFrontier| {
        let frontier = leader.fence().await?;
        Ok(known.answer(&frontier, &leader.tail.borrow()))
    });
    serve(network, leader, async |leader, Peek| Peeked {
        is_sealed: leader.is_sealed(),
        frontier: leader.frontier(),
    });
    serve(network, leader, async |leader, Suspend| leader.suspend(None));
    serve(network, leader, async |leader, SuspendAgain(ended)| leader.suspend(Some(ended)));
    serve(network, &Arc::new((leader.clone(), network.clone())), async |log, renew: Renew| {
        let (leader, network) = &*log;
        leader.renew(renew, copies::vouch_for_cluster(network, &leader.frontier().map).await).await
    });
    serve(network, leader, async |leader, reshape: Reshape| {
        leader.propose(leader.leadership()?, Entry::Reshape(reshape)).await.map(drop)
    });
    serve(network, leader, async |leader, report: ReportLoss| leader.hear(report).await);
    serve(network, leader, async |leader, petition: Petition| {
        grants::hear(&leader, petition).await
    });
    serve(network, &Arc::new((leader.clone(), network.clone())), async |log, wanted| {
        rosters::answer(&log.0, &log.1, wanted).await
    });
    let audits = Arc::new(Audits::new(network, leader.clone()));
    serve(network, &audits, async |audits, AuditAll| audits.of_all().await);
    serve(network, &audits, async |audits, NoDiskWentBack| audits.hear_operator().await);
    serve(network, keeper, async |keeper, heartbeat: Heartbeat| keeper.hear(heartbeat));
    serve(network, keeper, async |keeper, report| keeper.hear_warmth(report));
    serve(network, keeper, async |keeper, asked| keeper.limit_licence(asked));
    let counting = leader.clone();
    room::serve(network, move || counting.leadership().map(|_| counting.frontier().map.clone()));
    serve(network, keeper, async |keeper, stall| keeper.hear_stall(stall));
    serve(network, keeper, async |keeper, briefing| keeper.hear_briefing(briefing));
    serve(network, keeper, async |keeper, request: admin::Request| keeper.obey(request).await);
}

fn serve<S: Send + Sync + 'static, M: Message, Answering>(
    network: &Network,
    server: &Arc<S>,
    answer: impl Fn(Arc<S>, M) -> Answering + Send + Sync + 'static,
) where
    Answering: Future<Output = M::Reply> + Send + 'static,
{
    let server = server.clone();
    network.on::<M>(move |message| answer(server.clone(), message));
}
