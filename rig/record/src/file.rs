//! The two kinds of file in a record: JSON documents and gzipped CSV tables.

use std::fs::File;
use std::io::{BufReader, Write};
use std::marker::PhantomData;
use std::path::{Path, PathBuf};

use flate2::Compression;
use flate2::bufread::GzDecoder;
use flate2::write::GzEncoder;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::Micros;

#[derive(Debug, thiserror::Error)]
#[error("{}: {cause}", path.display())]
pub struct Error {
    pub path: PathBuf,
    pub cause: String,
}

impl Error {
    pub(crate) fn new(path: &Path, cause: impl ToString) -> Self {
        Self { path: path.to_owned(), cause: cause.to_string() }
    }
}

/// The row of a table, kept in `NAME.csv.gz`.
pub trait Table: Serialize + DeserializeOwned + Default + Send {
    const NAME: &'static str;

    /// Adds `by` to every point in time.
    fn shift(&mut self, by: Micros);

    fn path(folder: &Path) -> PathBuf {
        folder.join(format!("{}.csv.gz", Self::NAME))
    }
}

/// Names a row type's file, and its columns that are points in time.
macro_rules! table {
    ($row:ty, $name:literal $(, $time:ident)* $(; $($optional:ident),*)?) => {
        impl $crate::Table for $row {
            const NAME: &'static str = $name;

            fn shift(&mut self, _by: $crate::Micros) {
                $(self.$time = self.$time.saturating_add(_by);)*
                $($(self.$optional = self.$optional.map(|time| time.saturating_add(_by));)*)?
            }
        }
    };
}
pub(crate) use table;

/// Writes a table row by row. Without [`TableWriter::finish`], errors of the last writes go unseen.
pub struct TableWriter<T> {
    path: PathBuf,
    csv: csv::Writer<GzEncoder<File>>,
    row: PhantomData<T>,
}

impl<T: Table> TableWriter<T> {
    pub fn create(folder: &Path) -> Result<Self, Error> {
        let path = T::path(folder);
        let create = || -> Result<_, Box<dyn std::error::Error>> {
            std::fs::create_dir_all(folder)?;
            let mut gzip = GzEncoder::new(File::create(&path)?, Compression::new(2));
            gzip.write_all(&header::<T>()?)?;
            Ok(csv::WriterBuilder::new().has_headers(false).buffer_capacity(1 << 16).from_writer(gzip))
        };
        let csv = create().map_err(|cause| Error::new(&path, cause))?;
        Ok(Self { path, csv, row: PhantomData })
    }

    pub fn push(&mut self, row: &T) -> Result<(), Error> {
        self.csv.serialize(row).map_err(|cause| Error::new(&self.path, cause))
    }

    pub fn finish(self) -> Result<(), Error> {
        let gzip = self.csv.into_inner().map_err(|cause| Error::new(&self.path, cause))?;
        gzip.finish().map(drop).map_err(|cause| Error::new(&self.path, cause))
    }
}

/// The line of column names. The csv crate writes it only along with a row, and tables may be empty.
fn header<T: Table>() -> Result<Vec<u8>, Box<dyn std::error::Error>> {
    let mut csv = csv::Writer::from_writer(Vec::new());
    csv.serialize(T::default())?;
    let text = csv.into_inner()?;
    Ok(text.split_inclusive(|&byte| byte == b'\n').next().unwrap_or_default().to_vec())
}

pub fn write_table<T: Table>(folder: &Path, rows: &[T]) -> Result<(), Error> {
    let mut writer = TableWriter::create(folder)?;
    rows.iter().try_for_each(|row| writer.push(row))?;
    writer.finish()
}

/// Reads a table with its times as written. gzip's trailer exposes a file that was cut short or damaged.
pub fn read_table<T: Table>(folder: &Path) -> Result<Vec<T>, Error> {
    let path = T::path(folder);
    let read = || -> Result<_, Box<dyn std::error::Error>> {
        let mut csv = csv::Reader::from_reader(GzDecoder::new(BufReader::new(File::open(&path)?)));
        if csv.headers()?.is_empty() {
            return Err("the line of column names is missing".into());
        }
        Ok(csv.into_deserialize().collect::<Result<_, _>>()?)
    };
    read().map_err(|cause| Error::new(&path, cause))
}

pub(crate) fn write_json(path: &Path, value: &impl Serialize) -> Result<(), Error> {
    let write = || -> std::io::Result<()> {
        path.parent().map_or(Ok(()), std::fs::create_dir_all)?;
        std::fs::write(path, serde_json::to_string_pretty(value)? + "\n")
    };
    write().map_err(|cause| Error::new(path, cause))
}

pub(crate) fn read_json<T: DeserializeOwned>(path: &Path) -> Result<T, Error> {
    let text = std::fs::read(path).map_err(|cause| Error::new(path, cause))?;
    serde_json::from_slice(&text).map_err(|cause| Error::new(path, cause))
}
