use ::parquet::file::reader::SerializedFileReader;
use ::parquet::record::RowAccessor;

use super::*;
use crate::table::Getter;

const TABLE: Table<i64> = &[("number", Getter::Long(|number| *number))];
const NOW_MS: u64 = 1_800_000_000_000;

fn new(founded_us: u64, subject: &str) -> Cursor {
    Cursor::new(founded_us, subject.into(), Destination::Files, 1000)
}

fn open(folder: &Path) -> Result<Outlet> {
    Outlet::open(folder, new(1, "readings"), || Ok(()))
}

/// The cursor's `whole_until` counts the rows. A negative one can't be read.
fn deliver(outlet: &mut Outlet, parts: &[i64], gaps: Gaps) -> Result<()> {
    let mut next = outlet.cursor().clone();
    next.whole_until += parts.len() as u64;
    let rows_of = |number: &i64, group: &mut Group<i64>| {
        group.rows.push(u32::try_from(*number)?.into());
        Ok(())
    };
    outlet.deliver((TABLE, parts), rows_of, (next, gaps), NOW_MS)
}

fn rows(folder: &Path) -> Vec<i64> {
    let files = fs::read_dir(folder.join("2027-01-15T08")).into_iter().flatten();
    let readers =
        files.map(|file| SerializedFileReader::new(File::open(file.unwrap().path()).unwrap()).unwrap());
    let mut rows = Vec::from_iter(readers.flatten().map(|row| row.unwrap().get_long(0).unwrap()));
    rows.sort_unstable();
    rows
}

#[test]
fn the_files_have_just_the_rows_that_the_cursor_counts_whichever_step_fails() {
    let folder = tempfile::tempdir().unwrap();
    let (folder, counted) = (folder.path(), |outlet: &Outlet| outlet.cursor().whole_until - 1000);
    assert!(deliver(&mut open(folder).unwrap(), &[1, -1], Gaps::default()).is_err());

    // A file in the way of the hour's folder stops the move, and a folder in the way of the new cursor stops that.
    let [hour, cursor] = ["2027-01-15T08", ".cursor/cursor.new"].map(|name| folder.join(name));
    let mut outlet = open(folder).unwrap();
    assert_eq!((counted(&outlet), rows(folder)), (0, vec![]));
    fs::write(&hour, "").unwrap();
    assert!(deliver(&mut outlet, &[1, 2], Gaps::default()).is_err());
    fs::remove_file(&hour).unwrap();
    drop(outlet);

    let mut outlet = open(folder).unwrap();
    assert_eq!((counted(&outlet), rows(folder)), (2, vec![1, 2]));
    fs::create_dir(&cursor).unwrap();
    let error = deliver(&mut outlet, &[3, 4, 5], Gaps::default()).unwrap_err();
    assert!(error.to_string().contains("nothing lost"), "{error:#}");
    fs::remove_dir(&cursor).unwrap();
    drop(outlet);

    let mut outlet = open(folder).unwrap();
    assert_eq!((counted(&outlet), rows(folder)), (2, vec![1, 2]));
    fs::remove_dir_all(&hour).unwrap();
    deliver(&mut outlet, &[3], Gaps::default()).unwrap();
    drop(outlet);
    assert_eq!((counted(&open(folder).unwrap()), rows(folder)), (3, vec![3]), "files may be taken away");
}

#[test]
fn a_cursor_that_is_in_use_or_foreign_or_old_or_edited_or_gone_is_refused() {
    let folder = tempfile::tempdir().unwrap();
    let refusal =
        |new| format!("{:#}", Outlet::open(folder.path(), new, || Ok(())).err().expect("it was opened"));
    let mut outlet = open(folder.path()).unwrap();
    deliver(&mut outlet, &[1], Gaps::default()).unwrap();
    assert!(refusal(new(1, "readings")).contains("another process"));
    drop(outlet);
    assert!(refusal(new(2, "readings")).contains("is of another cluster"));
    assert!(
        refusal(new(1, "readings --share 1/2"))
            .contains("follows readings to files, not readings --share 1/2")
    );

    let path = folder.path().join(".cursor/cursor.json");
    let older = fs::read(&path).unwrap();
    deliver(&mut open(folder.path()).unwrap(), &[2], Gaps::default()).unwrap();
    fs::write(&path, older).unwrap();
    assert!(refusal(new(1, "readings")).contains("is older than"));
    fs::write(&path, fs::read_to_string(&path).unwrap().replace("1001", "1002")).unwrap();
    assert!(refusal(new(1, "readings")).contains("edited"));
    fs::remove_dir_all(folder.path().join(".cursor")).unwrap();
    assert!(refusal(new(1, "readings")).contains("has no cursor, and is not empty"));
    assert_eq!(rows(folder.path()), [1, 2]);
}

#[test]
fn gaps_are_listed_by_time_and_cause_from_the_cursors_start_on() {
    let (folder, mut gaps) = (tempfile::tempdir().unwrap(), Gaps::default());
    for (feeder, from, to) in [(4, 0, 50), (4, 50, 100), (7, 0, 100), (9, 0, 5)] {
        gaps.add(Cause::Lost, feeder, Window(from)..Window(to));
    }
    deliver(&mut open(folder.path()).unwrap(), &[], gaps).unwrap();
    let expected = "from,to,cause,ids\n1970-01-01T00:00:01.000Z,1970-01-01T00:00:20.000Z,lost,4 7\n";
    assert_eq!(fs::read_to_string(folder.path().join("gaps.csv")).unwrap(), expected);
}
