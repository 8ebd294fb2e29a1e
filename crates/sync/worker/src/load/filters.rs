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
    /// Most ids hold their filter, which is then one for all users.
    pub fn common<B>(shared: &Shared<B>, name: Option<&str>) -> Option<Arc<Self>> {
        shared.memo.get(&Key::Filter { owner: None, name: name.map(Box::from) })
    }

    pub async fn get<B: Backend>(
        shared: &Shared<B>,
        frontier: &Frontier,
        user: &User,
        name: Option<&str>,
    ) -> Result<Arc<Self>> {
        if let Some(common) = Self::common(shared, name) {
            return Ok(common);
        }
        let unpacked = name.and_then(unpack_filter);
        let id = name.filter(|name| !name.starts_with('{') && unpacked.is_none());
        let parse = |json: &str| {
            let names = json.matches([',', '.', '*']).count();
            let weight = size_of::<Self>() + 4 * json.len() + NAME_WEIGHT * names;
            let filter = Filter::parse(json)?;
            Ok((Arc::new(Self { name: name.map(Box::from), filter, weight }), weight))
        };
        let read = || async {
            let json = unpacked.as_ref().map(|filter| filter.as_str()).or(name);
            let Some(id) = id else { return parse(json.unwrap_or("{}")) };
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
