//! A 429 says that a request has had no effect. So each request counts the steps that may have had
//! one, here or on another server, and an overload that follows any is told as a 503.

use std::cell::Cell;

use halyard_model::{Error, Result};

tokio::task_local! {
    static EFFECTS: Cell<u32>;
}

/// Runs one request, and makes its answer.
pub fn of_request<F: Future>(work: F) -> impl Future<Output = F::Output> {
    EFFECTS.scope(Cell::new(0), work)
}

/// A step counts from its start, since it may take effect although nobody waits for it any more.
pub struct Step(());

impl Step {
    pub fn begin() -> Self {
        _ = EFFECTS.try_with(|count| count.update(|it| it + 1));
        Self(())
    }

    pub fn end(self, had_effect: bool) {
        _ = EFFECTS.try_with(|count| count.update(|it| it.saturating_sub((!had_effect).into())));
    }
}

fn are_possible() -> bool {
    EFFECTS.try_with(|count| count.get() > 0).unwrap_or(false)
}

/// What the request's client may be told of `error`.
pub fn as_told(error: Error) -> Error {
    if are_possible() { error.in_doubt() } else { error }
}

/// Runs a part of the request in a task of its own, so that it goes on if the request is dropped.
pub async fn to_the_end<T: Send + 'static>(
    work: impl Future<Output = Result<T>> + Send + 'static,
) -> Result<T> {
    let step = Step::begin();
    let task = tokio::spawn(of_request(async { (work.await, are_possible()) }));
    let (outcome, had_effect) = task.await.map_err(Error::unavailable)?;
    step.end(had_effect);
    outcome
}

#[cfg(test)]
mod tests {
    use super::*;

    const BUSY: Error = Error::Overloaded { retry_after_ms: 1 };

    #[tokio::test]
    async fn an_overload_is_told_as_such_only_if_no_step_can_have_taken_effect() {
        for (ending, is_told) in [(Some(false), true), (Some(true), false), (None, false)] {
            let step = move || {
                let step = Step::begin();
                ending.into_iter().zip([step]).for_each(|(had_effect, it)| it.end(had_effect));
            };
            let here = of_request(async {
                step();
                as_told(BUSY)
            });
            let apart = of_request(async {
                let work = async move {
                    step();
                    Err::<(), _>(BUSY)
                };
                as_told(to_the_end(work).await.unwrap_err())
            });
            assert_eq!([here.await == BUSY, apart.await == BUSY], [is_told; 2], "{ending:?}");
        }
    }
}
