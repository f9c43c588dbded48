//! Reads TOML tables key by key, so that every error can name its line.

use std::collections::BTreeSet;
use std::fmt::Display;
use std::ops::RangeInclusive;
use std::path::Path;

use serde::de::DeserializeOwned;
use toml::Spanned;
use toml::de::{DeTable, DeValue, ValueDeserializer};

use super::Error;

pub(super) type Result<T> = std::result::Result<T, Error>;

#[derive(Clone, Copy)]
pub(super) struct Source<'a> {
    pub path: &'a Path,
    pub text: &'a str,
}

impl Source<'_> {
    fn line(&self, offset: usize) -> usize {
        1 + self.text.bytes().take(offset).filter(|&byte| byte == b'\n').count()
    }

    pub fn error(&self, offset: usize, cause: impl Display) -> Error {
        Error { file: self.path.to_owned(), line: Some(self.line(offset)), cause: cause.to_string() }
    }
}

pub(super) struct Table<'a> {
    pub source: Source<'a>,
    /// What errors call it, such as `[fleet]`.
    pub name: String,
    pub offset: usize,
    pub entries: &'a DeTable<'a>,
}

impl<'a> Table<'a> {
    pub fn line(&self) -> usize {
        self.source.line(self.offset)
    }

    pub fn has(&self, key: &str) -> bool {
        self.entries.contains_key(key)
    }

    /// An error at the key's line, or at the table's if the key is absent.
    pub fn error(&self, key: &str, cause: impl Display) -> Error {
        self.source.error(self.entries.get(key).map_or(self.offset, |value| value.span().start), cause)
    }

    pub fn ensure(&self, holds: bool, key: &str, cause: impl Display) -> Result<()> {
        if holds { Ok(()) } else { Err(self.error(key, cause)) }
    }

    /// Rejects the first key in the file that is not one of these.
    pub fn allow(&self, keys: &[&str]) -> Result<()> {
        let unknown = self.entries.keys().filter(|key| !keys.contains(&key.get_ref().as_ref()));
        unknown.min_by_key(|key| key.span().start).map_or(Ok(()), |key| {
            let cause =
                format!("unknown key `{}` in {}, which takes {}", key.get_ref(), self.name, keys.join(", "));
            Err(self.source.error(key.span().start, cause))
        })
    }

    pub fn get<T: DeserializeOwned>(&self, key: &str) -> Result<Option<T>> {
        let read = |value: &Spanned<DeValue>| T::deserialize(ValueDeserializer::from(value.clone()));
        let value = self.entries.get(key).map(read).transpose();
        value.map_err(|error| self.error(key, format!("`{key}`: {}", error.message())))
    }

    /// Turns the absence of a key into an error.
    pub fn need<T>(&self, key: &str, read: impl FnOnce(&Self, &str) -> Result<Option<T>>) -> Result<T> {
        read(self, key)?.ok_or_else(|| self.error(key, format!("{} needs `{key}`", self.name)))
    }

    pub fn within<T>(&self, key: &str, range: RangeInclusive<T>) -> Result<Option<T>>
    where
        T: DeserializeOwned + PartialOrd + Display,
    {
        match self.get::<T>(key)? {
            Some(value) if !range.contains(&value) => Err(self.error(
                key,
                format!("`{key}` is {value}, but must be from {} to {}", range.start(), range.end()),
            )),
            value => Ok(value),
        }
    }

    pub fn need_within<T>(&self, key: &str, range: RangeInclusive<T>) -> Result<T>
    where
        T: DeserializeOwned + PartialOrd + Display,
    {
        self.need(key, |table, key| table.within(key, range))
    }

    /// A list of feeders or regions, of which there are `count`.
    pub fn ids(&self, key: &str, count: u16) -> Result<Option<BTreeSet<u16>>> {
        let Some(ids) = self.get::<BTreeSet<u16>>(key)? else { return Ok(None) };
        let highest = ids.last().ok_or_else(|| self.error(key, format!("`{key}` is empty")))?;
        let cause = format!("`{key}` names {highest}, but the fleet's {key} are numbered 0 to {}", count - 1);
        self.ensure(*highest < count, key, cause)?;
        Ok(Some(ids))
    }

    pub fn table(&self, key: &str) -> Result<Option<Table<'a>>> {
        self.entries.get(key).map(|value| self.child(key, value)).transpose()
    }

    pub fn tables(&self, key: &str) -> Result<Vec<Table<'a>>> {
        match self.entries.get(key).map(Spanned::get_ref) {
            None => Ok(Vec::new()),
            Some(DeValue::Array(items)) => items.iter().map(|item| self.child(key, item)).collect(),
            Some(_) => Err(self.error(key, format!("`{key}` must be a list of tables, as [[{key}]] makes"))),
        }
    }

    fn child(&self, key: &str, value: &'a Spanned<DeValue<'a>>) -> Result<Table<'a>> {
        let offset = value.span().start;
        match value.get_ref() {
            DeValue::Table(entries) => {
                Ok(Table { source: self.source, name: format!("`{key}`"), offset, entries })
            }
            _ => Err(self.source.error(offset, format!("`{key}` must be a table"))),
        }
    }
}
