//! Where media and the archive keep their objects: a folder or an S3 bucket.

mod turns;

use std::{path::PathBuf, sync::Arc, time::Duration};

use object_store::{ClientOptions, ObjectStore, RetryConfig, aws::AmazonS3Builder};

const NO_KEY: &str = "<Code>NoSuchKey</Code>";
/// For the library's own retries, of requests that fail at once.
const RETRY_TIME: Duration = Duration::from_secs(10);
/// They stand for the files that a folder's threads would have open.
const IDLE_CONNECTIONS: usize = 32;

pub enum Place {
    Folder(PathBuf),
    Bucket(Bucket),
}

pub struct Bucket {
    pub name: String,
    pub region: String,
    /// `None` for Amazon's.
    pub endpoint: Option<String>,
    pub access_key_id: String,
    pub secret_key: String,
}

impl Bucket {
    /// Its requests have no timeout, since the library's one would cover an object of any size.
    pub fn open(self) -> object_store::Result<Arc<dyn ObjectStore>> {
        let retry = RetryConfig { max_retries: 3, retry_timeout: RETRY_TIME, ..Default::default() };
        let options = ClientOptions::new().with_timeout_disabled();
        // With keys given, the library looks for none in the machine's metadata service.
        let mut bucket = AmazonS3Builder::new()
            .with_client_options(options.with_pool_max_idle_per_host(IDLE_CONNECTIONS))
            .with_http_connector(turns::ByTurns)
            .with_bucket_name(self.name)
            .with_region(self.region)
            .with_access_key_id(self.access_key_id)
            .with_secret_access_key(self.secret_key)
            // Hashing a large object would hold up a thread that also delivers messages.
            .with_unsigned_payload(true)
            .with_retry(retry);
        if let Some(endpoint) = self.endpoint {
            bucket =
                bucket.with_allow_http(endpoint.starts_with("http://")).with_endpoint(endpoint);
        }
        Ok(Arc::new(bucket.build()?))
    }
}

/// Whether a folder or a bucket itself says that it lacks the object. Any other 404 may be for a
/// missing bucket, or from a proxy whose backend is down.
pub fn is_absent(error: &object_store::Error) -> bool {
    let object_store::Error::NotFound { source, .. } = error else { return false };
    // The library keeps only the text of a bucket's answer.
    source.is::<std::io::Error>() || error.to_string().contains(NO_KEY)
}
