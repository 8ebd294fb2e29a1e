//! A late command is refused once a later one has written the same thing.

use halyard_protocol::{
    Command, Disorder,
    accounts::{
        CreateRegistrationToken, DeleteDevices, DeleteRegistrationToken, Devices,
        RegistrationToken, SetPassword,
    },
    sign_on::{ExternalId, Link},
};

use super::*;

fn is_overtaken(late: impl Command, later: impl Command) -> bool {
    let mut store = with_devices(&[]);
    store.write_as_of(1, later).unwrap();
    store.write_as_of(0, late).is_err_and(|error| Disorder::of(&error).is_some())
}

fn password(hash: &str) -> SetPassword {
    SetPassword { user: ann(), checked: None, password_hash: hash.into(), log_out: Devices::All }
}

#[test]
fn a_late_reset_does_not_replace_a_later_password() {
    assert!(is_overtaken(password("temporary"), password("own")));
}

#[test]
fn a_late_login_does_not_make_a_device_that_has_been_deleted() {
    let late = || StartSession { user: ann(), checked: checked(), login: login("NEW", 0) };
    let delete = |devices| DeleteDevices { user: ann(), checked: None, devices };
    assert!(is_overtaken(late(), delete(Devices::These(vec!["NEW".into()]))));
    assert!(is_overtaken(late(), delete(Devices::All)));

    let mut store = with_devices(&["OTHER"]);
    store.write_as_of(1, delete(Devices::These(vec!["OTHER".into()]))).unwrap();
    assert_eq!(store.write_as_of(0, late()), Ok(()), "an ordinary logout holds up no login");
}

#[test]
fn a_registration_token_is_neither_made_nor_deleted_late() {
    let token = RegistrationToken {
        token: "a".into(),
        uses_allowed: None,
        completed: 0,
        expiry_time: None,
    };
    let create = CreateRegistrationToken { token_hash: "a".into(), token, replaces: false };
    let delete = DeleteRegistrationToken { token_hash: "a".into() };
    assert!(is_overtaken(create.clone(), delete.clone()));
    assert!(is_overtaken(delete, create));
}

#[test]
fn a_command_whose_store_names_no_key_is_still_kept_in_order() {
    let link = |subject, user| Link { id: ExternalId::new("oidc", subject), user, replaces: true };
    let bob = || owned_user_id!("@bob:hs.test");
    assert!(is_overtaken(link("1", ann()), link("1", bob())));
    assert!(!is_overtaken(link("1", ann()), link("2", bob())));
}
