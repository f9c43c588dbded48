//! Records as Parquet row groups. Any thread encodes one, and the file then only has to copy it.

use std::io::Write;
use std::sync::Arc;

use anyhow::Result;
use bytes::Bytes;
use parquet::basic::{Compression, Encoding, ZstdLevel};
use parquet::column::writer::{ColumnCloseResult, ColumnWriter, get_column_writer, get_typed_column_writer};
use parquet::data_type::{BoolType, ByteArray, ByteArrayType, DataType, DoubleType, Int32Type, Int64Type};
use parquet::file::metadata::KeyValue;
use parquet::file::properties::{EnabledStatistics, WriterProperties};
use parquet::file::writer::{SerializedFileWriter, SerializedPageWriter, TrackedWrite};
use parquet::schema::parser::parse_message_type;
use parquet::schema::types::SchemaDescriptor;

use crate::caveats::Caveats;
use crate::table::{Getter, Table};

/// A reader skips whole pages without decoding them. Smaller ones compress worse.
const PAGE_ROWS: usize = 1 << 14;

pub struct Layout {
    schema: SchemaDescriptor,
    properties: Arc<WriterProperties>,
}

pub struct RowGroup(Vec<(Bytes, ColumnCloseResult)>);

impl Layout {
    pub fn new<T>(table: Table<T>) -> Result<Self> {
        let mut properties = WriterProperties::builder()
            .set_compression(Compression::ZSTD(ZstdLevel::try_new(1)?))
            .set_dictionary_enabled(false)
            .set_statistics_enabled(EnabledStatistics::Chunk)
            .set_offset_index_disabled(true)
            .set_data_page_row_count_limit(PAGE_ROWS);
        let mut fields = String::new();
        for &(name, ref getter) in table {
            fields += &match getter {
                Getter::Time(_) => format!("required int64 {name} (TIMESTAMP(MILLIS,true));"),
                Getter::Int(_) => format!("required int32 {name};"),
                Getter::Long(_) => format!("required int64 {name};"),
                Getter::LongOrNull(_) => format!("optional int64 {name};"),
                Getter::Real(_) => format!("optional double {name};"),
                Getter::Flag(_) => format!("required boolean {name};"),
                Getter::Word(_) => format!("required binary {name} (STRING);"),
                Getter::WordOrNull(_) => format!("optional binary {name} (STRING);"),
            };
            properties = match getter {
                Getter::Word(_) | Getter::WordOrNull(_) => properties
                    .set_column_dictionary_enabled(name.into(), true)
                    .set_column_statistics_enabled(name.into(), EnabledStatistics::None),
                Getter::Time(_) | Getter::Long(_) | Getter::LongOrNull(_) => {
                    properties.set_column_encoding(name.into(), Encoding::DELTA_BINARY_PACKED)
                }
                _ => properties,
            };
        }
        fields += &format!("optional binary {} (STRING);", Caveats::NAME);
        properties = properties.set_column_dictionary_enabled(Caveats::NAME.into(), true);
        let schema = parse_message_type(&format!("message nordlicht {{ {fields} }}"))?;
        Ok(Self { schema: SchemaDescriptor::new(Arc::new(schema)), properties: Arc::new(properties.build()) })
    }

    pub fn start<W: Write + Send>(&self, file: W) -> Result<SerializedFileWriter<W>> {
        Ok(SerializedFileWriter::new(file, self.schema.root_schema_ptr(), self.properties.clone())?)
    }

    pub fn encode<T>(&self, table: Table<T>, records: &[T], caveats: Option<&str>) -> Result<RowGroup> {
        let (mut columns, caveats) = (Vec::new(), caveats.map(ByteArray::from));
        for (place, column) in self.schema.columns().iter().enumerate() {
            let mut bytes = TrackedWrite::new(Vec::new());
            let pages = Box::new(SerializedPageWriter::new(&mut bytes));
            let writer = get_column_writer(column.clone(), self.properties.clone(), pages);
            let closed = match table.get(place) {
                None => optional::<ByteArrayType, T>(writer, records, |_| caveats.clone()),
                Some((_, getter)) => match getter {
                    Getter::Time(get) => {
                        required::<Int64Type, T>(writer, records, |record| get(record) as i64)
                    }
                    Getter::Int(get) => required::<Int32Type, T>(writer, records, get),
                    Getter::Long(get) => required::<Int64Type, T>(writer, records, get),
                    Getter::Flag(get) => required::<BoolType, T>(writer, records, get),
                    Getter::Word(get) => required::<ByteArrayType, T>(writer, records, |record| {
                        Bytes::from_static(get(record).as_bytes()).into()
                    }),
                    Getter::WordOrNull(get) => optional::<ByteArrayType, T>(writer, records, |record| {
                        get(record).map(|word| Bytes::from_static(word.as_bytes()).into())
                    }),
                    Getter::LongOrNull(get) => optional::<Int64Type, T>(writer, records, get),
                    Getter::Real(get) => optional::<DoubleType, T>(writer, records, get),
                },
            }?;
            columns.push((bytes.into_inner()?.into(), closed));
        }
        Ok(RowGroup(columns))
    }
}

/// Ends the file, with the caveats in its metadata.
pub fn finish<W: Write + Send>(mut file: SerializedFileWriter<W>, caveats: &Caveats) -> Result<W> {
    if let Some(words) = caveats.words() {
        let text = [vec![words], caveats.lines()].concat().join("\n");
        file.append_key_value_metadata(KeyValue::new(Caveats::NAME.into(), text));
    }
    Ok(file.into_inner()?)
}

impl RowGroup {
    pub fn append_to<W: Write + Send>(self, file: &mut SerializedFileWriter<W>) -> Result<()> {
        let mut group = file.next_row_group()?;
        for (bytes, closed) in self.0 {
            group.append_column(&bytes, closed)?;
        }
        group.close()?;
        Ok(())
    }
}

fn required<D: DataType, T>(
    writer: ColumnWriter,
    records: &[T],
    get: impl Fn(&T) -> D::T,
) -> Result<ColumnCloseResult> {
    let (mut writer, mut values) = (get_typed_column_writer::<D>(writer), Vec::new());
    for records in records.chunks(1024) {
        values.clear();
        values.extend(records.iter().map(&get));
        writer.write_batch(&values, None, None)?;
    }
    Ok(writer.close()?)
}

fn optional<D: DataType, T>(
    writer: ColumnWriter,
    records: &[T],
    get: impl Fn(&T) -> Option<D::T>,
) -> Result<ColumnCloseResult> {
    let values: Vec<D::T> = records.iter().filter_map(&get).collect();
    let present: Vec<i16> = records.iter().map(|record| get(record).is_some().into()).collect();
    let mut writer = get_typed_column_writer::<D>(writer);
    writer.write_batch(&values, Some(&present), None)?;
    Ok(writer.close()?)
}
