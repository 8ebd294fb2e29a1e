//! Finds the filter that a request names.

use std::sync::Arc;

use halyard_answer::{Filter, unpack_filter};
use halyard_model::{Error, Frontier, Result};
use halyard_protocol::accounts::ReadFilter;

use crate::{
    Backend,
    cache::{account::NamedFilter, memo::Key, user::User},
    shared::Shared,
};

/// For each listed name, wildcard and step of a path.
const NAME_WEIGHT: usize = 48;

impl NamedFilter {
    pub async fn get<B: Backend>(
        shared: &Shared<B>,
        frontier: &Frontier,
        user: &User,
        name: Option<&str>,
    ) -> Result<Arc<Self>> {
        let id = name.filter(|name| !name.starts_with('{'));
        let parse = |json: &str| {
            let names = json.matches([',', '.', '*']).count();
            let weight = size_of::<Self>() + 4 * json.len() + NAME_WEIGHT * names;
            let filter = Filter::parse(json)?;
            Ok((Arc::new(Self { name: name.map(Box::from), filter, weight }), weight))
        };
        let read = || async {
            let Some(id) = id else { return parse(name.unwrap_or("{}")) };
            if let Some(filter) = unpack_filter(id) {
                return parse(filter.as_str());
            }
            let query = ReadFilter { user: user.id.clone(), id: id.to_owned() };
            let stored = shared.read(frontier, query).await?;
            parse(
                stored
                    .ok_or_else(|| {
                        Error::invalid_param("There is no such filter; upload it again")
                    })?
                    .as_str(),
            )
        };
        let key = Key::Filter { owner: id.map(|_| user.name.clone()), name: name.map(Box::from) };
        shared.memo.get_or_read(Some(key), read).await
    }
}
