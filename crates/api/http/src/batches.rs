//! Decodes a batch entry by entry, so that an odd one costs only itself. No IO happens here.
//!
//! `ruma` fails a whole map for one key that is no id. But the ids in a batch come from many people:
//! a client passes on what its user typed, and the devices that other servers list.

use std::{
    any::{Any, TypeId},
    collections::BTreeMap,
    fmt,
    marker::PhantomData,
};

use ruma::{
    OwnedDeviceId, OwnedServerName, OwnedUserId,
    api::{
        client::{
            keys::{claim_keys, get_keys, upload_signatures},
            to_device::send_event_to_device,
        },
        federation::{
            self, discovery::get_remote_server_keys_batch, transactions::edu::DirectDeviceMessages,
        },
    },
    events::AnyToDeviceEventContent,
    serde::Raw,
    to_device::DeviceIdOrAllDevices,
};
use serde::{
    Deserialize, Deserializer,
    de::{self, DeserializeOwned, MapAccess, Visitor},
};
use serde_json::value::RawValue;

/// A JSON object, without the entries that do not decode. Go writes an empty one as `null`.
pub struct Entries<K, V, const SKIPS_VALUES: bool = true>(pub BTreeMap<K, V>);

/// For a request, which is refused if a value is malformed: those are its sender's own.
type ById<K, V> = Entries<K, V, false>;

impl<K, V, const SKIPS_VALUES: bool> Default for Entries<K, V, SKIPS_VALUES> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<'de, K: DeserializeOwned + Ord, V: DeserializeOwned, const SKIPS_VALUES: bool> Deserialize<'de>
    for Entries<K, V, SKIPS_VALUES>
{
    fn deserialize<D: Deserializer<'de>>(json: D) -> Result<Self, D::Error> {
        json.deserialize_any(Each(PhantomData))
    }
}

struct Each<K, V, const SKIPS_VALUES: bool>(PhantomData<(K, V)>);

impl<'de, K: DeserializeOwned + Ord, V: DeserializeOwned, const SKIPS_VALUES: bool> Visitor<'de>
    for Each<K, V, SKIPS_VALUES>
{
    type Value = Entries<K, V, SKIPS_VALUES>;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("an object")
    }

    fn visit_unit<E: de::Error>(self) -> Result<Self::Value, E> {
        let unexpected = || E::invalid_type(de::Unexpected::Unit, &self);
        SKIPS_VALUES.then(Entries::default).ok_or_else(unexpected)
    }

    fn visit_map<A: MapAccess<'de>>(self, mut object: A) -> Result<Self::Value, A::Error> {
        let mut entries = BTreeMap::new();
        while let Some((key, value)) = object.next_entry::<&RawValue, &RawValue>()? {
            match (serde_json::from_str(key.get()), serde_json::from_str(value.get())) {
                (Ok(key), Ok(value)) => _ = entries.insert(key, value),
                (Ok(_), Err(error)) if !SKIPS_VALUES => return Err(de::Error::custom(error)),
                _ => {}
            }
        }
        Ok(Entries(entries))
    }
}

/// To-device messages as they are on the wire, where any string is a device's id, even an empty one.
pub type Mail<const SKIPS_VALUES: bool = true> = Entries<
    OwnedUserId,
    Entries<OwnedDeviceId, Raw<AnyToDeviceEventContent>, SKIPS_VALUES>,
    SKIPS_VALUES,
>;

impl<const SKIPS_VALUES: bool> Mail<SKIPS_VALUES> {
    pub fn into_messages(self) -> DirectDeviceMessages {
        let target = |device: OwnedDeviceId| match device == "*" {
            true => DeviceIdOrAllDevices::AllDevices,
            false => DeviceIdOrAllDevices::DeviceId(device),
        };
        let of_user = |devices: BTreeMap<_, _>| {
            devices.into_iter().map(|(device, content)| (target(device), content)).collect()
        };
        self.0.into_iter().map(|(user, devices)| (user, of_user(devices.0))).collect()
    }
}

/// Where a kind of request has its batch, and how that is put into the decoded request.
pub(crate) struct Batch {
    request: TypeId,
    /// `None` if the whole body is the batch.
    field: Option<&'static str>,
    fill: fn(&mut dyn Any, &str) -> serde_json::Result<()>,
}

macro_rules! batch {
    ($request:ty, $name:ident, $field:expr, $convert:expr) => {
        Batch {
            request: TypeId::of::<$request>(),
            field: $field,
            fill: |request, json| {
                let request = request.downcast_mut::<$request>().expect("it was found by its type");
                request.$name = serde_json::from_str(json).map($convert)?;
                Ok(())
            },
        }
    };
    ($request:ty, $name:ident, $convert:expr) => {
        batch!($request, $name, Some(stringify!($name)), $convert)
    };
}

static BATCHES: [Batch; 7] = [
    batch!(send_event_to_device::v3::Request, messages, Mail::<false>::into_messages),
    batch!(get_keys::v3::Request, device_keys, by_id),
    batch!(claim_keys::v3::Request, one_time_keys, by_id),
    batch!(upload_signatures::v3::Request, signed_keys, None, by_id),
    batch!(federation::keys::get_keys::v1::Request, device_keys, by_id),
    batch!(federation::keys::claim_keys::v1::Request, one_time_keys, by_id),
    batch!(get_remote_server_keys_batch::v2::Request, server_keys, by_server_and_key),
];

fn by_id<K, V>(entries: ById<K, V>) -> BTreeMap<K, V> {
    entries.0
}

fn by_server_and_key<K, V>(
    servers: ById<OwnedServerName, ById<K, V>>,
) -> BTreeMap<OwnedServerName, BTreeMap<K, V>> {
    servers.0.into_iter().map(|(server, keys)| (server, keys.0)).collect()
}

impl Batch {
    pub fn of<R: 'static>() -> Option<&'static Self> {
        BATCHES.iter().find(|it| it.request == TypeId::of::<R>())
    }

    /// Has `decode` make the request from `body` with an empty batch, and then fills that in.
    pub fn decode<R: 'static>(
        &self,
        body: &[u8],
        decode: impl FnOnce(&[u8]) -> Option<R>,
    ) -> Option<R> {
        let empty = serde_json::from_str("{}").ok()?;
        let (batch, rest) = match self.field {
            Some(field) => {
                let mut fields: BTreeMap<String, &RawValue> = serde_json::from_slice(body).ok()?;
                (fields.insert(field.into(), empty)?.get(), serde_json::to_vec(&fields).ok()?)
            }
            None => (str::from_utf8(body).ok()?, empty.get().into()),
        };
        let mut request = decode(&rest)?;
        (self.fill)(&mut request, batch).ok().map(|()| request)
    }
}
