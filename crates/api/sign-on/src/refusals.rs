//! Decides whether a provider's refusal of a refresh token is about that user. No IO happens here.
//!
//! The standard's word is `invalid_grant`. But Dex and Zitadel have said `invalid_request`, as they and
//! others do for a fault of our own client, which must not sign everyone out. So any other refusal counts
//! only if it names the token or the user, or comes again after the provider has renewed someone else.

use std::{
    collections::HashMap,
    time::{Duration, Instant},
};

use serde::Deserialize;

/// These are about our client or the provider itself, whatever else they say.
const NOT_ABOUT_A_USER: [&str; 8] = [
    "invalid_client",
    "unauthorized_client",
    "unsupported_grant_type",
    "invalid_scope",
    "server_error",
    "temporarily_unavailable",
    "unknown_error",
    "slow_down",
];
const SUBJECTS: [&str; 2] = ["refreshtoken", "user"];
const VERDICTS: [&str; 9] = [
    "invalid",
    "expired",
    "revoked",
    "inactive",
    "notactive",
    "notfound",
    "disabled",
    "blocked",
    "locked",
];
const FILLERS: [&str; 4] = ["is", "was", "has", "been"];
/// Beyond so many, a refusal is about the provider more likely than about each of them.
const MOST_DOUBTED: usize = 10_000;
/// Dex answers 500 for someone whom its directory no longer has, and also while that directory is down.
const LONGEST_OUTAGE: Duration = Duration::from_secs(15 * 60);

/// A provider's answer, as <https://www.rfc-editor.org/rfc/rfc6749#section-5.2> has it.
#[derive(Deserialize)]
pub struct Refusal {
    #[serde(skip)]
    status: u16,
    error: String,
    error_description: Option<String>,
}

#[derive(Debug, PartialEq)]
enum About {
    User,
    Unclear,
    SomethingElse,
}

impl Refusal {
    /// `None` for anything else, such as a proxy's answer, whose `error` is no code but a phrase.
    pub fn of(status: u16, body: &[u8]) -> Option<Self> {
        let refusal = Self { status, ..serde_json::from_slice(body).ok()? };
        refusal.error.bytes().all(|it| it.is_ascii_lowercase() || it == b'_').then_some(refusal)
    }

    fn about(&self) -> About {
        match (self.status, self.error.as_str()) {
            (_, code) if NOT_ABOUT_A_USER.contains(&code) => About::SomethingElse,
            (400 | 401 | 403, "invalid_grant" | "token_inactive") => About::User,
            (400 | 401 | 403, _) if self.names_token_or_user() => About::User,
            (400 | 401 | 403, _) | (500, "invalid_request") => About::Unclear,
            _ => About::SomethingElse,
        }
    }

    /// Both `Refresh token is invalid` and `Errors.User.NotActive` do.
    fn names_token_or_user(&self) -> bool {
        let text = self.error_description.as_deref().unwrap_or_default().to_lowercase();
        let words = text.split(|it: char| !it.is_alphanumeric());
        let text = String::from_iter(words.filter(|word| !FILLERS.contains(word)));
        let is_judged =
            |subject| VERDICTS.iter().any(|it| text.contains(&format!("{subject}{it}")));
        SUBJECTS.iter().any(is_judged)
    }
}

/// What one worker has seen of a provider. Losing it only makes an unclear refusal count later.
#[derive(Default)]
pub struct Verdicts {
    /// How many questions have begun or ended, which orders them.
    clock: u64,
    /// When the last question began that the provider has answered with a renewal.
    last_renewal_began: u64,
    /// The tokens whose last refusal was unclear.
    doubted: HashMap<String, Doubt>,
}

struct Doubt {
    since: Instant,
    /// The first refusal that an outage does not explain.
    counts_from: Option<u64>,
}

impl Verdicts {
    pub fn begin(&mut self, at: Instant) -> Question {
        self.clock += 1;
        Question { began: self.clock, at, last_renewal_began: self.last_renewal_began }
    }

    pub fn note_renewed(&mut self, question: Question, token: &str) {
        self.last_renewal_began = self.last_renewal_began.max(question.began);
        self.doubted.remove(token);
    }

    /// Whether the provider has withdrawn `token`.
    pub fn is_withdrawn(&mut self, question: Question, token: &str, refusal: &Refusal) -> bool {
        let new = Doubt { since: question.at, counts_from: None };
        let Doubt { since, counts_from } = self.doubted.remove(token).unwrap_or(new);
        match refusal.about() {
            About::User => true,
            About::Unclear if counts_from.is_some_and(|it| it < question.last_renewal_began) => {
                true
            }
            About::Unclear => {
                if self.doubted.len() >= MOST_DOUBTED {
                    self.doubted.clear();
                }
                self.clock += 1;
                let counts = refusal.status < 500 || question.at >= since + LONGEST_OUTAGE;
                let counts_from = counts_from.or(counts.then_some(self.clock));
                self.doubted.insert(token.to_owned(), Doubt { since, counts_from });
                false
            }
            About::SomethingElse => false,
        }
    }
}

/// One use of a refresh token, with what was known when it began.
#[derive(Clone, Copy)]
pub struct Question {
    began: u64,
    at: Instant,
    last_renewal_began: u64,
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::{About::*, *};

    fn refusal(status: u16, error: &str, description: &str) -> Option<Refusal> {
        let body = json!({ "error": error, "error_description": description });
        Refusal::of(status, body.to_string().as_bytes())
    }

    #[test]
    fn a_removal_is_told_from_a_fault_of_our_client_in_each_providers_words() {
        let claimed = "Refresh token is invalid or has already been claimed by another client.";
        for (status, error, description, about) in [
            (400, "invalid_grant", "User disabled", User),
            (400, "invalid_request", claimed, User),
            (400, "invalid_request", "Refresh token expired.", User),
            (400, "invalid_request", "Errors.OIDCSession.RefreshTokenInvalid", User),
            (400, "invalid_request", "Errors.User.NotActive", User),
            (401, "token_inactive", "", User),
            (401, "unauthorized", "user is blocked", User),
            (400, "invalid_request", "client_secret is missing.", Unclear),
            (400, "invalid_request", "grant_type refresh_token is not allowed", Unclear),
            (401, "access_denied", "Unauthorized", Unclear),
            (500, "invalid_request", "", Unclear),
            (401, "invalid_client", "Invalid client credentials.", SomethingElse),
            (400, "unauthorized_client", "Refresh token is invalid", SomethingElse),
            (429, "invalid_request", "user is blocked", SomethingElse),
            (503, "invalid_grant", "", SomethingElse),
        ] {
            assert_eq!(
                refusal(status, error, description).unwrap().about(),
                about,
                "{description}"
            );
        }
        assert!(refusal(403, "Forbidden", "user is blocked").is_none());
    }

    #[test]
    fn an_unclear_refusal_counts_only_on_both_sides_of_anothers_renewal() {
        let (mut verdicts, unclear) =
            (Verdicts::default(), refusal(400, "invalid_request", "").unwrap());
        let refuse = |verdicts: &mut Verdicts, token| {
            let question = verdicts.begin(Instant::now());
            verdicts.is_withdrawn(question, token, &unclear)
        };
        // Our client breaks while a renewal is under way, and everyone is refused from then on.
        let early = verdicts.begin(Instant::now());
        assert!(!refuse(&mut verdicts, "ann") && !refuse(&mut verdicts, "bob"));
        verdicts.note_renewed(early, "cat");
        assert!(!refuse(&mut verdicts, "ann") && !refuse(&mut verdicts, "bob"));
        // It is mended while Ann's next refusal is on its way.
        let (late, mended) = (verdicts.begin(Instant::now()), verdicts.begin(Instant::now()));
        verdicts.note_renewed(mended, "bob");
        assert!(!verdicts.is_withdrawn(late, "ann", &unclear));
        assert!(refuse(&mut verdicts, "ann") && !refuse(&mut verdicts, "bob"));
    }

    /// That a longer outage passes for a removal is a known issue.
    #[test]
    fn a_providers_own_error_counts_once_it_has_lasted_a_quarter_of_an_hour() {
        let (mut verdicts, began) = (Verdicts::default(), Instant::now());
        let failure = refusal(500, "invalid_request", "").unwrap();
        let signed_out_at = (0..60).find(|minute| {
            let now = began + Duration::from_secs(minute * 60);
            let [others, back] = [verdicts.begin(now), verdicts.begin(now)];
            verdicts.note_renewed(others, "bob");
            if *minute == 10 {
                verdicts.note_renewed(back, "ann");
                return false;
            }
            let question = verdicts.begin(now);
            verdicts.is_withdrawn(question, "ann", &failure)
        });
        assert_eq!(signed_out_at, Some(27));
    }
}
