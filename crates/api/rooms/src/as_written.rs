//! A request with its path as the client wrote it. Ruma's requests rename some unstable event types.

use halyard_http::{ApiResult, Extract, Incoming, Services};

pub struct AsWritten<E> {
    pub path_args: Vec<String>,
    pub request: E,
}

impl<E: Extract> Extract for AsWritten<E> {
    type Request = E::Request;
    const BODY_LIMIT: usize = E::BODY_LIMIT;
    const IS_ORDERED: bool = E::IS_ORDERED;

    async fn extract(services: &Services, incoming: Incoming) -> ApiResult<Self> {
        let path_args = incoming.path_args.clone();
        Ok(Self { path_args, request: E::extract(services, incoming).await? })
    }
}
