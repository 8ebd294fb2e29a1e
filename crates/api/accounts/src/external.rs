//! The accounts of people who log in through a provider or the directory.
//!
//! Only a link leads to an account that exists. It is made with the account, by an import, or by an
//! operator. The name that a provider gives is no more than a wish for a new account's.

use halyard_http::{Services, sign_on::Person};
use halyard_model::{Error, Result, now_ms};
use halyard_protocol::{
    accounts::{NewAccount, ReadCredentials, name_in_use},
    backing::{Backing, NoteBacking},
    sign_on::{CreateAccountFor, Link, ReadLink},
};
use ruma::{OwnedUserId, UserId};

use crate::{
    proofs::{Decision, Proof, Topic},
    registration::{create_person, free_user_id, new_user_id},
    sessions::deactivated,
};

const MAX_DISPLAY_NAME_BYTES: usize = 256;

/// When a provider or the directory vouched for someone.
#[derive(Clone, Copy, PartialEq)]
enum Vouched {
    Now,
    /// So whatever has ended their account's proofs has ended that word too.
    BeforeTheirAccount,
}

/// `None` if they have no account yet.
pub async fn recognise(services: &Services, person: &Person) -> Result<Option<Proof>> {
    match services.read(ReadLink { id: person.id.clone() }).await? {
        Some(user) => prove(services, person, user, Vouched::Now).await.map(Some),
        None => Ok(None),
    }
}

/// Makes their account, unless they have one. It is refused if the name is another's.
pub async fn enrol(services: &Services, person: Person, name: &str) -> Result<Proof> {
    enrol_as(services, person, name, Vouched::Now).await
}

/// The same from a page that was given to a newcomer, which can be sent again.
pub async fn enrol_from_page(services: &Services, person: Person, name: &str) -> Result<Proof> {
    enrol_as(services, person, name, Vouched::BeforeTheirAccount).await
}

async fn enrol_as(services: &Services, person: Person, name: &str, when: Vouched) -> Result<Proof> {
    if let Some(user) = services.read(ReadLink { id: person.id.clone() }).await? {
        return prove(services, &person, user, when).await;
    }
    let user = new_user_id(name, &services.server_name)?;
    // Of an account that exists, only its store can say whether an earlier attempt made it.
    if let Err(refusal) = free_user_id(services, name).await
        && services.read(ReadCredentials { user: user.clone() }).await?.is_none()
    {
        return Err(refusal);
    }
    let Person { id, display_name, .. } = person.clone();
    let display_name = display_name.filter(|it| (1..=MAX_DISPLAY_NAME_BYTES).contains(&it.len()));
    // Of requests that race, each makes the account that the first has chosen.
    let mut lost = 0;
    let user = loop {
        let chosen = choose(services, Topic::Name(&id, lost), &user).await?;
        let create = CreateAccountFor {
            user: chosen.clone(),
            id: id.clone(),
            display_name: display_name.clone(),
        };
        let (account, rooms) = (NewAccount::ForProvider(create), &services.settings.default_rooms);
        match create_person(&services.cluster, account, rooms).await {
            Err(error) if chosen != user && error == name_in_use(&chosen) => lost += 1,
            made => break made.map(|()| chosen)?,
        }
    };
    let user = services.cluster.write(Link { id, user, replaces: false }).await?;
    prove(services, &person, user, when).await
}

/// `wish`, unless a name has been chosen before.
async fn choose(services: &Services, topic: Topic<'_>, wish: &UserId) -> Result<OwnedUserId> {
    let Err(error) = topic.decide(services, Decision::Named(wish.into())).await else {
        return Ok(wish.into());
    };
    match topic.decision(services).await? {
        Some(Decision::Named(chosen)) => Ok(chosen),
        _ => Err(error),
    }
}

async fn prove(
    services: &Services,
    person: &Person,
    user: OwnedUserId,
    when: Vouched,
) -> Result<Proof> {
    let credentials = services.read(ReadCredentials { user: user.clone() }).await?;
    let credentials =
        credentials.ok_or_else(|| Error::forbidden(format!("{user} has no account")))?;
    if credentials.deactivated {
        return Err(deactivated());
    }
    let is_first = when == Vouched::BeforeTheirAccount;
    let Person { id, inquiry, .. } = person.clone();
    let backing = Backing { id: id.clone(), inquiry, due_ts: now_ms() };
    let checked =
        services.cluster.write(NoteBacking { user: user.clone(), backing, is_first }).await?;
    // If it is unlinked after this, that ends the backing just noted.
    if services.read(ReadLink { id }).await?.as_ref() != Some(&user) {
        return Err(Error::forbidden(format!("You are no longer linked to {user}")));
    }
    Ok(Proof { user, checked })
}
