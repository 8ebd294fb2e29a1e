//! Parameters that take one of a few words. `ruma` accepts any other too, and a misspelt one would pass for the default.

use halyard_model::{Error, Result};

pub fn check_choice(name: &str, given: Option<impl AsRef<str>>, choices: &[&str]) -> Result<()> {
    // Some clients send a parameter empty instead of leaving it out.
    match given.filter(|given| !given.as_ref().is_empty()) {
        Some(given) if !choices.contains(&given.as_ref()) => {
            Err(Error::invalid_param(format!("`{name}` must be {}", choices.join(" or "))))
        }
        _ => Ok(()),
    }
}
