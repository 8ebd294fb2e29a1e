//! What every HTTP endpoint shares: decoding, authentication and errors.
//!
//! A handler is an `async fn(Ctx, X) -> ApiResult<impl Reply>`. `X` is an [`Extract`], which
//! names the endpoint by its `ruma` request type and says who may call it.

mod admin;
mod admission;
mod asker;
mod batches;
mod body;
mod bridged;
pub mod calls;
mod choice;
mod endpoint;
mod error;
mod extract;
mod interactive_auth;
mod limiter;
mod message;
pub mod moved_tokens;
mod ordering;
mod origins;
mod quota;
mod routes;
mod seal;
mod services;
mod shortcuts;
pub mod sign_on;
mod signed;
mod streamed;
mod suspension;
mod tally;

pub use admin::admin_post;
pub use asker::{Asker, WithAsker};
pub use batches::{Entries, Mail};
pub use body::{Arrival, HeadLength, Source, discard as discard_body, read as read_body};
pub use bridged::{WithFields, WithToken};
pub use choice::check_choice;
pub use endpoint::{Undecoded, parameters};
pub use error::{ApiError, ApiResult, Refusal};
pub use extract::{
    Client, Extract, Incoming, Open, Repeatable, Sender, WithJson, access_token, check_client_json,
    client_address, client_behind,
};
pub use interactive_auth::{OwnSession, aim_of_session};
pub use limiter::{GuessLimiter, Limiter, client_of};
pub use message::{Proof, Speaker};
pub use ordering::{Connection, in_order};
pub use origins::{Origins, keep_origins};
pub use quota::Quotas;
pub use routes::{JsonReply, PeerAddress, Reply, Routes, SpeltOut, WithStatus};
pub use seal::Seal;
pub use services::{Ctx, PreviewRanges, Services, Settings, not_in};
pub use shortcuts::{Call, Plain, Shortcuts};
pub use signed::{Signed, Unconfirmed};
pub use streamed::{
    JsonStream, Listed, MaybeStreamed, fill_in, state_pages, unless_large, whole_or_deferred,
};
pub use tally::{Tally, count_routed};
