use super::*;

#[test]
fn an_imported_device_has_one_token_from_its_import_until_its_logout() {
    let imported = |doctor: fn(&mut Login)| {
        let mut login = Login {
            user: "imp".into(),
            import: span(10, 20),
            tokens: ["hly_1".to_owned()].into(),
            conflicts: ["M_USER_IN_USE".to_owned()].into(),
            logout: Some(span(50, 60)),
            uses: vec![(span(30, 40), true), (span(70, 80), false)],
            unparked: Some(65_000),
        };
        doctor(&mut login);
        broken_by(|r| r.logins.push(login))
    };
    assert_eq!(imported(|_| {}), []);
    assert_eq!(imported(|l| l.tokens.extend(["hly_2".to_owned()])), [Once]);
    assert_eq!(imported(|l| l.tokens = l.conflicts.clone()), [Once]);
    assert_eq!(imported(|l| l.conflicts = l.tokens.clone()), [Private]);
    assert_eq!(imported(|l| l.uses[0].1 = false), [Durable]);
    assert_eq!(imported(|l| l.uses[1].1 = true), [Private]);
    assert_eq!(imported(|l| l.unparked = Some(3_000_000)), [Prompt]);
}
