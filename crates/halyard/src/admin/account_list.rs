//! Reads a list of accounts as people write and export it: names, JSON, or a table.
//!
//! No message repeats a line, because it may hold a password or a hash.

use std::cmp::Ordering;

use anyhow::{Result, bail, ensure};
use halyard_account_api::import::Entry;
use halyard_model::Error;
use itertools::Itertools;
use serde::Deserialize;
use serde_json::value::RawValue;

/// The device that a bare name gets.
const DEFAULT_DEVICE: &str = "IMPORTED";
const DELIMITERS: [char; 4] = ['\t', ';', '|', ','];
/// How far down a title may have pushed the header.
const LINES_SEARCHED_FOR_HEADER: usize = 10;
/// What a spreadsheet calls the rows that it adds.
const TOTALS: [&str; 5] = ["total", "totals", "subtotal", "sum", "count"];
/// What may head a column of names, and may as well be one of them.
const POSSIBLE_HEADINGS: &str = "benutzer benutzername nutzer konto mitglied utilisateur utilisateurs nom \
    identifiant compte usuario usuarios nombre cuenta utente utenti nome gebruiker gebruikersnaam naam \
    uzytkownik nazwa namn navn nimi email e-mail mail cn samaccountname userprincipalname nick person \
    people employee employees student students value column1";

/// An entry or its refusal, by the number of its line.
pub type Numbered = (usize, halyard_model::Result<Entry>);

pub struct AccountList {
    /// The line that names the columns.
    pub header: Option<usize>,
    pub entries: Vec<Numbered>,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Column {
    User,
    PasswordHash,
    Devices,
    Status,
    /// It has no heading, and must stay empty.
    Blank,
}

impl Column {
    fn named(heading: &str) -> Option<Self> {
        match &*heading.to_lowercase().replace([' ', '_', '-'], "") {
            "name" | "names" | "user" | "users" | "username" | "usernames" | "userid" | "mxid"
            | "localpart" | "account" | "accounts" | "accountname" | "login" | "logins"
            | "loginname" | "handle" | "id" | "uid" | "matrixid" | "nickname" | "member"
            | "members" => Some(Self::User),
            "passwordhash" | "hash" => Some(Self::PasswordHash),
            "device" | "devices" | "deviceid" => Some(Self::Devices),
            "status" => Some(Self::Status),
            "" => Some(Self::Blank),
            _ => None,
        }
    }
}

impl AccountList {
    pub fn parse(text: &str) -> Result<Self> {
        let doubtful = (1..).zip(lines_of(text)).filter(|(_, line)| is_comment_or_row(line));
        let advice =
            "It may be a comment or an account. Put # before a comment, or quotes around the name";
        let doubtful = doubtful.map(|(number, _)| (number, Err(Error::invalid_param(advice))));
        let text = &without_comments(text);
        if text.trim_start().starts_with(['[', '{']) {
            match json_entries(text) {
                Ok(entries) => return Ok(Self { header: None, entries }),
                // With an object on each line, a mistake costs only its own line.
                Err(_)
                    if text.lines().any(|line| Entry::parse(line).is_ok())
                        && !text.trim_start().starts_with('[') => {}
                Err(error) => bail!("it is not valid JSON: {error}"),
            }
        }
        let (decorations, lines): (Vec<_>, Vec<_>) =
            (1..).zip(text.lines()).partition(|(_, line)| is_decoration(line));
        let lines = lines.into_iter().skip_while(|(_, line)| is_hint(line)).collect_vec();
        let header = find_header(&lines);
        let columns = header.map(|(index, mark)| columns(lines[index], mark)).transpose()?;
        let found = || lines.iter().find_map(|(_, line)| delimiter(line));
        let mut splitter =
            Splitter::new(header.map(|(_, mark)| mark).or_else(found).unwrap_or(','));
        let headings = header.map(|(index, _)| splitter.cells(&lines[index].1.to_lowercase()));
        let header = header.map(|(index, _)| lines[index].0);
        let is_table = lines.iter().any(|(_, line)| is_json(line) || delimiter(line).is_some());
        let rules = rules_or_names(&decorations, header).filter(|_| !is_table);
        let rules = rules.map(|number| (number, Err(may_be("a rule"))));
        let unknown_header = lines.first().filter(|_| header.is_none() && may_be_headed(&lines));
        let entry = |&(number, line): &(usize, &str)| {
            let (cells, columns) = (splitter.cells(line), columns.as_deref());
            let entry = match Some(number).cmp(&header) {
                _ if is_json(line) => Entry::parse(line),
                _ if unknown_header.is_some_and(|it| it.0 == number) => Err(may_be("a header")),
                Ordering::Less => entry_above_header(cells, columns)?,
                Ordering::Equal => return None,
                // Two exports in one file.
                _ if has_several_headings(&cells) && is_same(&cells, headings.as_deref()) => {
                    return None;
                }
                Ordering::Greater => match other_reading(&cells, headings.as_deref()) {
                    Some(reading) => Err(may_be(reading)),
                    None => row_entry(cells, columns),
                },
            };
            Some((number, entry))
        };
        let entries = lines.iter().filter_map(entry).chain(doubtful).chain(rules);
        Ok(Self { header, entries: entries.sorted_by_key(|(number, _)| *number).collect() })
    }
}

fn may_be(reading: &str) -> Error {
    Error::invalid_param(format!(
        "It may be an account or {reading}. Remove the line, or write the user as @name:server"
    ))
}

/// Whether the first line is a word for names, or lacks what all the others have.
fn may_be_headed(lines: &[(usize, &str)]) -> bool {
    let [(_, first), rest @ ..] = lines else { return false };
    let is_account = |line: &str| line.contains(['@', '$']);
    let word = first.trim_matches(|it: char| !it.is_alphanumeric());
    !rest.is_empty()
        && !is_account(first)
        && (POSSIBLE_HEADINGS.split(' ').any(|it| it == word)
            || Column::named(word).is_some_and(|it| it != Column::Blank)
            || delimiter(first).is_none()
                && rest.len() > 1
                && rest.iter().all(|(_, line)| is_account(line) && !is_json(line)))
}

/// What a row below the header may be, other than an account.
fn other_reading(cells: &[String], headings: Option<&[String]>) -> Option<&'static str> {
    let first = cells.iter().find(|cell| !cell.is_empty())?.to_lowercase();
    if cells.iter().any(|cell| is_hash(cell) || cell.starts_with('@')) {
        None
    } else if is_same(cells, headings) || has_several_headings(cells) {
        Some("a second header")
    } else {
        TOTALS.contains(&&*first).then_some("a total")
    }
}

fn is_same(cells: &[String], headings: Option<&[String]>) -> bool {
    headings.is_some_and(|it| cells.iter().map(|cell| cell.to_lowercase()).eq(it.iter().cloned()))
}

fn has_several_headings(cells: &[String]) -> bool {
    let columns = cells.iter().filter_map(|cell| Column::named(cell));
    columns.filter(|column| *column != Column::Blank).unique().count() > 1
}

/// The lines such as `___` in a list of names. Only a rule that frames the header is surely one.
fn rules_or_names(
    decorations: &[(usize, &str)],
    header: Option<usize>,
) -> impl Iterator<Item = usize> {
    let frame =
        decorations.partition_point(|(number, _)| header.is_some_and(|it| *number <= it + 1));
    let (frame, rest) = decorations.split_at(frame);
    let rest = rest.iter().filter(move |(_, line)| frame.iter().all(|(_, rule)| rule != line));
    rest.filter(|(_, line)| !line.trim().is_empty() && may_be_name(line.trim())).map(|it| it.0)
}

/// Every line keeps its number. A Markdown fence is taken for a comment.
fn without_comments(text: &str) -> String {
    let is_comment = |line: &str| ["#", "//", "```"].iter().any(|it| line.trim().starts_with(it));
    lines_of(text).map(|line| if is_comment(line) { "" } else { line }).join("\n")
}

fn lines_of(text: &str) -> impl Iterator<Item = &str> {
    text.lines().flat_map(|line| line.split('\r'))
}

fn may_be_name(cell: &str) -> bool {
    cell.chars().all(|it| it.is_ascii_alphanumeric() || "._=-/+".contains(it))
}

/// A name may begin with `//`.
fn is_comment_or_row(line: &str) -> bool {
    let first = line.trim_start().split_once(DELIMITERS).map(|(cell, _)| cell.trim_end());
    first.is_some_and(|cell| cell.starts_with("//") && may_be_name(cell))
}

fn is_json(line: &str) -> bool {
    line.trim_start().starts_with('{')
}

/// Excel's `sep=;`. Below the top it is the row of a user named `sep=`.
fn is_hint(line: &str) -> bool {
    line.trim().len() == 5 && line.trim().starts_with("sep=")
}

/// An empty row, a rule or psql's `(3 rows)`.
fn is_decoration(row: &str) -> bool {
    let line = row.trim();
    let is_count = line.starts_with('(') && (line.ends_with(" rows)") || line == "(1 row)");
    is_count || !(line.contains(char::is_alphanumeric) || is_name_of_signs(row))
}

/// Such as `-_-`. What could be a rule is a name only beside an empty cell.
fn is_name_of_signs(line: &str) -> bool {
    // Markdown frames a row with bars, which stand for no cells.
    let line = line.trim().strip_prefix('|').and_then(|it| it.strip_suffix('|')).unwrap_or(line);
    let cells = line.split(DELIMITERS).map(|cell| cell.trim().trim_matches('"'));
    cells.filter(|cell| !cell.is_empty()).exactly_one().is_ok_and(|cell| {
        let is_rule = cell.chars().all_equal() || cell.chars().all(|it| "-=+".contains(it));
        may_be_name(cell) && (!is_rule || line.contains(DELIMITERS))
    })
}

fn delimiter(line: &str) -> Option<char> {
    DELIMITERS.into_iter().find(|mark| !is_json(line) && line.contains(*mark))
}

/// Its index among `lines`, and its delimiter.
fn find_header(lines: &[(usize, &str)]) -> Option<(usize, char)> {
    let (mut header, mut has_passed_an_account) = (None, false);
    for (index, (_, line)) in lines.iter().enumerate().take(LINES_SEARCHED_FOR_HEADER) {
        let delimiter = delimiter(line).unwrap_or(',');
        let mut cells = Splitter::new(delimiter).cells(line);
        cells.retain(|cell| !cell.is_empty());
        let is = |wanted| cells.iter().any(|cell| Column::named(cell) == Some(wanted));
        if has_several_headings(&cells) {
            return Some((index, delimiter));
        }
        // Further down a list of names, `user` is somebody's name. So it is beside a hash.
        // Only a capital makes a title of one of two such words in a row.
        let is_lower = |line: &str| !line.contains(char::is_uppercase);
        has_passed_an_account |=
            header.is_some_and(|(it, _): (usize, _)| is_lower(lines[it].1) && is_lower(line));
        if is(Column::User) && !has_passed_an_account && !cells.iter().any(|it| is_hash(it)) {
            header = Some((index, delimiter));
        } else {
            has_passed_an_account |=
                is_json(line) || cells.first().is_some_and(|it| !it.contains(' '));
        }
    }
    header
}

/// An unknown column is not passed over, since it may say that an account is closed.
fn columns((number, header): (usize, &str), delimiter: char) -> Result<Vec<Column>> {
    let headings = Splitter::new(delimiter).cells(header);
    let Some(columns) = headings.iter().map(|it| Column::named(it)).collect::<Option<Vec<_>>>()
    else {
        let unknown = headings.iter().take_while(|it| Column::named(it).is_some()).count() + 1;
        bail!(
            "line {number} is a header, and its column {unknown} is not `name`, `password_hash`, \
             `devices` or `status`. Remove that column"
        );
    };
    ensure!(columns.contains(&Column::User), "line {number} is a header, and has no column `name`");
    let mut named = columns.iter().filter(|column| **column != Column::Blank);
    ensure!(named.all_unique(), "line {number} is a header, and has one column twice");
    Ok(columns)
}

fn is_hash(cell: &str) -> bool {
    cell.starts_with('$')
}

/// `None` for a title. A table that was sorted has rows there too.
fn entry_above_header(
    cells: Vec<String>,
    header: Option<&[Column]>,
) -> Option<halyard_model::Result<Entry>> {
    if cells.iter().any(|cell| is_hash(cell)) {
        return Some(row_entry(cells, header));
    }
    let words = cells.iter().find(|cell| !cell.is_empty())?;
    let is_title = words.contains(' ') && !cells.iter().any(|cell| cell.contains(['$', '@']));
    let advice = "It is above the header, and may be an account or a title. Move it down, or put # \
                  before it. Write a user who is named like a heading as @name:server";
    (!is_title).then(|| Err(Error::invalid_param(advice)))
}

fn row_entry(cells: Vec<String>, header: Option<&[Column]>) -> halyard_model::Result<Entry> {
    let columns = header.unwrap_or(&[Column::User, Column::PasswordHash]);
    let is_bare = match header {
        Some(columns) => columns.iter().all(|it| matches!(it, Column::User | Column::Blank)),
        None => cells.len() == 1,
    };
    let mut entry = named(String::new());
    entry.devices.retain(|_| is_bare);
    // PostgreSQL writes a missing value as \N.
    let filled = cells.into_iter().enumerate().filter(|(_, cell)| !["", "\\N"].contains(&&**cell));
    for (index, cell) in filled {
        match columns.get(index) {
            Some(Column::User) => entry.user = cell,
            Some(Column::PasswordHash) => entry.password_hash = Some(cell),
            Some(Column::Devices) => {
                let ids = cell.split([',', ';']).map(str::trim);
                entry.devices = ids.filter(|id| !id.is_empty()).map_into().collect();
            }
            Some(Column::Status) => {
                let status = serde_json::from_value(cell.to_lowercase().into());
                entry.status = status.map_err(|_| Entry::unknown_status())?;
            }
            Some(Column::Blank) | None => {
                return Err(Error::invalid_param(format!(
                    "Column {} is not empty, and no header names it. A value with a comma needs quotes",
                    index + 1
                )));
            }
        }
    }
    if entry.user.is_empty() { Err(Error::invalid_param("The name is missing")) } else { Ok(entry) }
}

fn named(user: String) -> Entry {
    Entry {
        user,
        password_hash: None,
        devices: vec![DEFAULT_DEVICE.into()],
        status: Default::default(),
    }
}

struct Splitter(csv_core::Reader);

impl Splitter {
    fn new(delimiter: char) -> Self {
        Self(csv_core::ReaderBuilder::new().delimiter(delimiter as u8).build())
    }

    /// Takes one line at a time, so that a stray quote cannot swallow the lines after it.
    fn cells(&mut self, line: &str) -> Vec<String> {
        let (mut bytes, mut ends) = (vec![0; line.len() + 1], vec![0; line.len() + 2]);
        self.0.reset();
        let (_, _, written, ended) =
            self.0.read_record(line.as_bytes(), &mut bytes, &mut ends[1..]);
        let (.., last) = self.0.read_record(&[], &mut bytes[written..], &mut ends[1 + ended..]);
        let cell = |(&start, &end)| {
            String::from_utf8_lossy(&bytes[start..end]).trim().trim_matches('"').to_owned()
        };
        ends[..=ended + last].iter().tuple_windows().map(cell).collect()
    }
}

/// Objects or names: one after another, in an array, or in the body of `POST /accounts`.
fn json_entries(text: &str) -> serde_json::Result<Vec<Numbered>> {
    #[derive(Deserialize)]
    struct Batch<'a> {
        #[serde(borrow)]
        accounts: Vec<&'a RawValue>,
    }
    let mut values = Vec::new();
    for value in serde_json::Deserializer::from_str(text).into_iter::<&RawValue>() {
        let value = value?;
        let batch = || serde_json::from_str(value.get()).map(|Batch { accounts }| accounts);
        values
            .extend(serde_json::from_str(value.get()).or_else(|_| batch()).unwrap_or(vec![value]));
    }
    let (mut line, mut counted) = (1, 0);
    let entry = |value: &RawValue| {
        let offset = value.get().as_ptr().addr() - text.as_ptr().addr();
        line += text[std::mem::replace(&mut counted, offset)..offset].matches('\n').count();
        (line, serde_json::from_str(value.get()).map(named).or_else(|_| Entry::parse(value.get())))
    };
    Ok(values.into_iter().map(entry).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each entry as `line user hash devices`, or as `line` and its refusal.
    fn read(text: &str) -> Vec<String> {
        let describe = |(line, entry): Numbered| match entry {
            Ok(Entry { user, password_hash, devices, .. }) => {
                format!(
                    "{line} {user} {} {}",
                    password_hash.unwrap_or_default(),
                    devices.iter().join("+")
                )
            }
            Err(error) => format!("{line} {error}"),
        };
        AccountList::parse(text).unwrap().entries.into_iter().map(describe).collect()
    }

    /// Each entry's name, or `?` for a refusal.
    fn accounts(text: &str) -> Vec<String> {
        let entries = AccountList::parse(text).unwrap().entries.into_iter();
        entries.map(|(_, entry)| entry.map_or("?".into(), |it| it.user)).collect()
    }

    #[test]
    fn no_heading_or_total_becomes_an_account() {
        assert_eq!(accounts("login\nann\nLogin\ntotal\n@total:a"), ["ann", "?", "?", "@total:a"]);
        assert_eq!(
            accounts("name,devices\nann,A\nName,Devices\nbob,B\ntotal,2"),
            ["ann", "bob", "?"]
        );
        assert_eq!(accounts("name,devices\nann,A\nuser,device"), ["ann", "?"]);
        assert_eq!(accounts("name\nname\nann"), ["?", "ann"]);
        assert_eq!(accounts("name,hash\ntotal,$a\nname,$a\nname,"), ["total", "name", "name"]);
    }

    #[test]
    fn a_first_line_that_may_be_an_unknown_heading_is_refused() {
        assert_eq!(accounts("benutzer\nann\nnom"), ["?", "ann", "nom"]);
        assert_eq!(accounts("devices\nlaptop"), ["?", "laptop"]);
        assert_eq!(accounts("kayttaja\n@ann:a\n@bob:a"), ["?", "@ann:a", "@bob:a"]);
        assert_eq!(accounts("@benutzer:a\nann"), ["@benutzer:a", "ann"]);
        assert_eq!(accounts("ann,\nbob,$b"), ["ann", "bob"]);
    }

    #[test]
    fn tables_and_json_give_the_same_accounts() {
        for (text, [ann, bob]) in [
            ("name,password_hash\nann,\"$a,b\"\nbob,\n", [2, 3]),
            ("Our export\n;;\nPassword hash;User ID;\r\n$a,b;ann;\r\n;bob;\r\n", [4, 5]),
            ("ann\t$a,b\rbob\t\\N", [1, 2]),
            (" name | password_hash\n------+---\n ann | $a,b\n bob |\n(2 rows)\n", [3, 4]),
            ("[\n{\"name\": \"ann\", \"password_hash\": \"$a,b\"},\n{\"user\": \"bob\"}]", [2, 3]),
            (
                "{\"accounts\": [{\"user\": \"ann\",\n\"password_hash\": \"$a,b\"}, {\"user\": \"bob\"}]}",
                [1, 2],
            ),
        ] {
            assert_eq!(read(text), [format!("{ann} ann $a,b "), format!("{bob} bob  ")], "{text}");
        }
        assert_eq!(read("user,devices\nbot,\"A, Work laptop;B\""), ["2 bot  A+Work laptop+B"]);
        assert_eq!(read("```json\n// staff\n[\"ann\"]\n```"), ["3 ann  IMPORTED"]);
    }

    #[test]
    fn a_heading_is_an_account_only_below_another_or_beside_a_hash() {
        assert_eq!(read("# staff\nOur staff\nName\nann"), ["4 ann  IMPORTED"]);
        assert_eq!(read("ann\nuser"), ["1 ann  IMPORTED", "2 user  IMPORTED"]);
        assert_eq!(read("user\t$a"), ["1 user $a "]);
    }

    #[test]
    fn no_line_that_may_be_an_account_is_passed_over() {
        assert_eq!(read("ann,$a\nname,password_hash\nzed,$z"), ["1 ann $a ", "3 zed $z "]);
        assert_eq!(read("{\"user\": \"ann\"}\nname,hash\nzed,"), ["1 ann  ", "3 zed  "]);
        assert_eq!(read("name\nuser\nwim"), ["2 user  IMPORTED", "3 wim  IMPORTED"]);
        assert_eq!(read("Staff of 2026,\nname,hash\nzed,"), ["3 zed  "]);
        let above = ["Ann,", "ann", "@ann:a", "ann; $a", "ann,,x"]
            .map(|it| format!("{it}\nname,hash\nzed,"));
        for text in above.iter().map(String::as_str).chain(["Name\nuser\nwim"]) {
            assert!(read(text)[0].starts_with("1 M_INVALID_PARAM"), "{text}");
        }
    }

    #[test]
    fn a_name_is_not_taken_for_a_rule_or_a_comment() {
        assert_eq!(read("name,hash\n-_-,\n---,\n\"//a\",$a"), ["2 -_-  ", "3 ---  ", "4 //a $a "]);
        assert_eq!(accounts("=====\n._.\n...\n| --- |\n//staff"), ["?", "._.", "?"]);
        assert_eq!(accounts("====\nname\n----\nann\n____\n===="), ["ann", "?"]);
        assert_eq!(accounts("+--+\n| name |\n+--+\n| ann |\n+--+"), ["ann"]);
        let lines = read("name,hash\n// staff, 2026\n//ann,$a\nzed,");
        assert!(lines[0].starts_with("3 M_INVALID_PARAM") && lines[1..] == ["4 zed  "]);
    }

    #[test]
    fn only_at_the_top_is_a_line_taken_for_the_hint_of_a_delimiter() {
        assert_eq!(read("sep=,\nname,hash\nbob,\nsep=,"), ["3 bob  ", "4 sep=  "]);
        assert_eq!(read("ann\nsep=1"), ["1 ann  IMPORTED", "2 sep=1  IMPORTED"]);
    }

    #[test]
    fn what_could_be_a_rule_is_a_name_beside_an_empty_cell_of_any_table() {
        for mark in DELIMITERS {
            for text in ["name,hash\n___,", "hash,name\n,___"] {
                assert_eq!(read(&text.replace(',', &mark.to_string())), ["2 ___  "], "{mark:?}");
            }
        }
        assert_eq!(read("| name | hash |\n|---|---|\n| ___ | |\n |---+---| "), ["3 ___  "]);
    }

    #[test]
    fn a_mistake_is_named_and_the_line_is_not_repeated() {
        let refusal = |text| AccountList::parse(text).err().unwrap().to_string();
        assert!(refusal("name,password_hash,deactivated\n").contains("its column 3"));
        assert!(refusal("name,password\nann,hunter2").contains("its column 2"));
        assert!(refusal("password_hash,devices\n$a,A").contains("no column `name`"));
        assert!(read("name,devices\n,A")[0].contains("The name is missing"));
        assert!(refusal("[{\"user\": \"ann\"},]").contains("not valid JSON"));
        for text in ["ann,$a,hunter2", "{\"user\": \"ann\", \"devices\": \"hunter2\"}"] {
            assert!(read(text)[0].starts_with("1 M_") && !read(text)[0].contains("hunter2"));
        }
        assert!(read("{\"user\": \"ann\"\n{\"user\": \"bob\"}")[1] == "2 bob  ");
    }
}
