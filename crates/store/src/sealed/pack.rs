//! Joining the blocks of one feeder and one span.

use bytes::Bytes;

use crate::row::fingerprint_row;
use crate::{Block, Damage, Encoder, Row, Union};

pub struct Packed<'a> {
    pub bytes: &'a [u8],
    pub readings: u32,
    pub fingerprint: u64,
}

#[derive(Default)]
pub struct Packer {
    encoder: Encoder,
    rows: Vec<Row>,
    block: Option<Block>,
}

impl Packer {
    pub fn pack(&mut self, blocks: &[Block], undecodable: &mut Vec<Block>) -> Option<Packed<'_>> {
        let (feeder, mut union) = (blocks[0].feeder(), Union::default());
        self.rows.clear();
        for block in blocks {
            let before = self.rows.len();
            if block.rows(&mut self.rows).is_err() {
                undecodable.push(block.clone());
            } else if let Ok(new) = union.add_new(block)
                && new.as_ref().map(Block::readings) != Some(block.readings())
            {
                self.rows.truncate(before);
                new.inspect(|new| _ = new.rows(&mut self.rows));
            }
        }
        let fingerprint =
            self.rows.iter().fold(0u64, |sum, row| sum.wrapping_add(fingerprint_row(feeder, row)));
        let block = self.block.insert(self.encoder.encode(feeder, &self.rows));
        (block.readings() > 0).then(|| Packed {
            bytes: block.bytes(),
            readings: block.readings(),
            fingerprint,
        })
    }
}

#[derive(Default)]
pub struct Unpacker {
    rows: Vec<Row>,
}

impl Unpacker {
    pub fn fingerprint(&mut self, bytes: Bytes) -> Result<u64, Damage> {
        let block = Block::parse(bytes)?;
        self.rows.clear();
        block.rows(&mut self.rows)?;
        Ok(self.rows.iter().fold(0, |sum, row| sum.wrapping_add(fingerprint_row(block.feeder(), row))))
    }
}
