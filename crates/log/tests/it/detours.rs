//! Calls to one node, whose link is broken.

use std::future::ready;

use halyard_cluster::calls::GetFrontier;
use halyard_wire::Network;
use tokio::net::TcpListener;

use crate::harness::{SECRET, TestCluster, soon};

#[tokio::test]
async fn a_call_to_one_node_goes_round_a_broken_link() {
    let cluster = TestCluster::start(&["log-1", "store-1"]).await;
    let (store, _) = cluster.node("store-1").await;
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let callee = Network::new(&SECRET, listener.local_addr().unwrap().to_string());
    let frontier = store.frontier().await.unwrap();
    let answer = frontier.clone();
    callee.on(move |GetFrontier| ready(Ok(answer.clone())));
    let serve_all_but_the_first = async {
        drop(listener.accept().await);
        callee.spawn(callee.serve(listener));
    };
    let call = soon(store.call_node(callee.address(), GetFrontier));
    let (reply, ()) = tokio::join!(call, serve_all_but_the_first);
    assert_eq!(reply.unwrap().unwrap(), frontier);
}
