//! What keeps each command from undoing a later one, if it arrives late.
//!
//! There is no default, so a command that does not say does not compile.

use crate::*;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Order {
    /// It replaces or deletes a value, and is refused unless its [`Stamp`] is after the last one's.
    ///
    /// Neither half can be forgotten. If its caller has said nothing of stamps, it gets one as it is
    /// sent. If its store names no key, the key is the command's name.
    ByKey,
    /// Only some of its uses replace a value. Their callers stamp it, and its store names the key.
    ByCaller,
    /// Its store decides from what it holds by then: the command names what it expects or what it
    /// ends, moves something only forward, or asks for whatever is due.
    ByState,
    /// It only adds or counts.
    Adds,
}

#[diagnostic::on_unimplemented(
    message = "`{Self}` does not say how it is ordered",
    note = "write `ordered!(ByKey: {Self});`, or with another `Order`, beside its `request!`"
)]
pub trait HasOrder {
    const ORDER: Order;
}

#[macro_export]
macro_rules! ordered {
    ($order:ident: $($command:ty),+ $(,)?) => {$(
        impl $crate::HasOrder for $command {
            const ORDER: $crate::Order = $crate::Order::$order;
        }
    )+};
}

ordered! { ByKey:
    accounts::AddBackupKeys, accounts::CreateAlias, accounts::CreateBackup,
    accounts::CreateRegistrationToken, accounts::Deactivate, accounts::DeactivateAsOperator,
    accounts::DeleteAlias, accounts::DeleteBackup, accounts::DeleteBackupKeys,
    accounts::DeleteDevices, accounts::DeleteRegistrationToken, accounts::LimitRegistrationToken,
    accounts::RenameDevice, accounts::SetAccountData, accounts::SetAdmin, accounts::SetLocked,
    accounts::SetPassword, accounts::SetProfile, accounts::SetSuspended, accounts::StampProfile,
    accounts::StartSession, accounts::SwapAccountData, accounts::UpdateBackup,
    accounts::UploadSigningKeys, bridges::AddBridge, bridges::NoteBridgedAlias,
    bridges::RemoveBridge, bridges::StartSessionForBridge, bridges::UploadSigningKeysForBridge,
    files::MarkFile, finding::SetListed, finding::SetListedOnNetwork, history::Forget,
    purging::SetBlock, purging::ShutRoom, push::SetPusher, push::SetWatches, redacting::RedactAll,
    server_policy::ChangePolicy, sign_on::Link, sign_on::RedeemTicket, sign_on::RefreshForeign,
}

ordered! { ByCaller:
    accounts::UploadKeys, errands::JoinRoom, handshakes::CommitJoin, handshakes::CommitMembership,
    outgoing::QueueEdu, outgoing::SaveProgress, rooms::CheckOrder, rooms::PrepareEvent,
    rooms::ReceiveEvents, rooms::ReceiveFrom, rooms::RecordMembership, rooms::RecordOwnMembership,
    rooms::SendEvent, rooms::SendEvents, sign_on::Revoke, upgrades::ReplaceRoom,
}

ordered! { ByState:
    errands::NoteUnheard, errands::RefreshDevices, inbox::NotePutOff,
    accounts::AcknowledgeToDevice, accounts::CheckCopies, accounts::DiscardBackupKeys,
    accounts::DiscardToDevice, accounts::FollowRoom, accounts::RetellKeys,
    bridges::BeginTransaction, bridges::CopyRegistry, bridges::ReviewBridgedAlias,
    bridges::SettleBridge, bridges::TrimBridgeQueue, delayed::CancelDelayed, delayed::ClaimDelayed,
    delayed::FinishDelayed, delayed::RestartDelayed, errands::SettleErrand, errands::ShowPending,
    errands::WithdrawInvite, forks::CiteContested, gaps::AdoptSides, handshakes::BeginHandshake,
    handshakes::EndHandshake, handshakes::PrepareUndoing, handshakes::TakeOverHandshake,
    history::SetLateReceipt, history::SetReceipt, inbox::DropStale, inbox::Unpark,
    notary::SaveKeyDocument, outgoing::ForgetMissed, outgoing::NoteMissed, outgoing::RedactMissed,
    outgoing::SaveServerKeys, purging::ContinuePurge, purging::PurgeHistory,
    push::DropPusher, push::NotePushFailing, reports::CloseReport,
    rooms::AbandonRoom, rooms::RepeatLeave,
    sign_on::LeaveDecision, unchecked::ContinueReview,
}

ordered! { Adds:
    accounts::ClaimKeys, accounts::CountUpload, accounts::CreateAccount,
    accounts::CountBytes, accounts::DeliverToDevice, accounts::NoteCopy, accounts::NoteRemoteKeys,
    accounts::RefundRegistrationToken, accounts::RefundUpload, accounts::SpendRegistrationToken,
    accounts::StoreFilter, accounts::UploadSignatures, delayed::ScheduleDelayed,
    erased_users::EraseUser, errands::AddErrand, files::NoteUpload, history::AdmitReader,
    history::NoteKeyChange, inbox::Park, inbox::ParkReceipts, licences::Bar, reports::FileReport,
    rooms::CreateRoom, sign_on::CreateAccountFor, upgrades::Upgrade,
}
