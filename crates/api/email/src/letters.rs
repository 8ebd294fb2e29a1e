//! What the mails say. They are plain text, and hold nothing that whoever asked for them has chosen.

use ruma::{ServerName, UserId};

pub struct Letter {
    pub subject: String,
    pub body: String,
}

pub fn to_add(server: &ServerName, link: &str) -> Letter {
    Letter {
        subject: format!("Confirm your email address for {server}"),
        body: format!(
            "Someone has asked to add this address to a Matrix account on {server}.\n\
             If that was you, open this link within an hour:\n\n\
             {link}\n\n\
             If it was not, you can ignore this mail.\n"
        ),
    }
}

pub fn to_reset(server: &ServerName, user: &UserId, link: &str) -> Letter {
    Letter {
        subject: format!("Reset your password for {server}"),
        body: format!(
            "Someone has asked to reset the password of your Matrix account, {user}.\n\
             If that was you, open this link within an hour:\n\n\
             {link}\n\n\
             If it was not, you can ignore this mail, and your password stays as it is.\n\
             Never pass the link on. It opens your account.\n"
        ),
    }
}
