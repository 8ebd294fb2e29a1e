//! Keeps other servers' key documents as they signed them, for those who ask us as a notary.

use halyard_model::Result;
use halyard_partition::{Table, TableNo, Txn, View};
use halyard_protocol::notary::{KeyDocument, ReadKeyDocuments, SaveKeyDocument};
use ruma::OwnedServerName;

const DOCUMENTS: Table<OwnedServerName, Vec<KeyDocument>> = Table::new(TableNo::KeyDocuments);

/// A server has several only if it has dropped keys without listing them as old.
const MAX_DOCUMENTS: usize = 8;

pub fn save(txn: &mut Txn, SaveKeyDocument { server, document }: SaveKeyDocument) -> Result<()> {
    let mut documents = DOCUMENTS.get(txn, &server).unwrap_or_default();
    if documents.first() != Some(&document) {
        documents.retain(|it| !it.current.iter().chain(&it.old).all(|key| document.lists(key)));
        documents.insert(0, document);
        documents.truncate(MAX_DOCUMENTS);
        DOCUMENTS.put(txn, &server, &documents);
    }
    Ok(())
}

pub fn read(view: &View, query: ReadKeyDocuments) -> Result<Vec<KeyDocument>> {
    Ok(DOCUMENTS.get(view, &query.server).unwrap_or_default())
}
