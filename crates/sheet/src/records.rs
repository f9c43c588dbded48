//! The records of a CSV text, each of a bounded size. A field costs many times its bytes.

use std::io::{self, Read, Take};

use csv::{ByteRecord, Reader, ReaderBuilder};

pub const MAX_RECORD_BYTES: u64 = 256 << 10;

pub struct Records<'a>(Reader<Allowance<'a>>);

pub struct TooLong {
    /// Where the record begins.
    pub offset: usize,
}

/// Fails where [`Take`] would pretend that the text has ended.
struct Allowance<'a>(Take<&'a [u8]>);

impl Read for Allowance<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.0.limit() == 0 { Err(io::ErrorKind::InvalidData.into()) } else { self.0.read(buffer) }
    }
}

impl<'a> Records<'a> {
    pub fn new(text: &'a [u8], delimiter: u8) -> Self {
        let mut builder = ReaderBuilder::new();
        Self(
            builder
                .delimiter(delimiter)
                .has_headers(false)
                .flexible(true)
                .from_reader(Allowance(text.take(0))),
        )
    }

    /// How many bytes the records that were read have taken.
    pub fn offset(&self) -> usize {
        self.0.position().byte() as usize
    }

    /// Whether there was one more.
    pub fn read(&mut self, record: &mut ByteRecord) -> Result<bool, TooLong> {
        let offset = self.offset();
        self.0.get_mut().0.set_limit(MAX_RECORD_BYTES);
        self.0.read_byte_record(record).map_err(|_| TooLong { offset })
    }
}
