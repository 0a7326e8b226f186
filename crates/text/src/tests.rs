use std::fs;

use super::*;

const NAMES: [&str; 3] = ["from", "to", "note"];

/// Each row's line and fields, up to the first error.
fn table(bytes: impl AsRef<[u8]>) -> Result<Vec<(u64, String)>, BadRow> {
    let mut table = Table::new(bytes.as_ref(), NAMES)?;
    let (mut row, mut rows) = (Row::default(), Vec::new());
    while table.read(&mut row)? {
        let fields = table.fields(&row).map_err(|flaw| BadRow { line: row.line, flaw })?;
        rows.push((row.line, fields.join("/")));
    }
    Ok(rows)
}

fn utf16(text: &str, unit: fn(u16) -> [u8; 2]) -> Vec<u8> {
    text.encode_utf16().flat_map(unit).collect()
}

#[test]
fn a_table_reads_the_same_however_it_was_saved() {
    let clean = "from,to,note\n1,2,März\n3,4,b\n";
    let texts = [
        clean,
        &clean.replace(',', ";"),
        &clean.replace(',', "\t"),
        &clean.replace(',', " | "),
        &clean.replace('\n', "\r\n"),
        &clean.replace('\n', "\r"),
        &clean.replace('\n', ",,\n"),
        &clean.replace('\n', "\n,,\n \u{a0}\n\n"),
        &format!("\u{feff}{clean}"),
        &format!("sep=,\nPayroll,2027\n\n{clean}"),
        clean.trim_end(),
        "from,to,note\n1,2,März,\n\u{feff}from,to,note\n3,4,b\n",
        "\"from\", \"to\", \"note\"\n\"1\", \"2\", \"März\"\n3 ,\u{a0}4,\" b \"\n",
        "Note,Address,TO,From\nMärz,\"1 High St,\r\nLeeds\",2,1\nb,,4,3\n",
    ];
    let marked = format!("\u{feff}{clean}");
    let mut forms = vec![utf16(&marked, u16::to_le_bytes), utf16(&marked, u16::to_be_bytes)];
    forms.push(b"from,to,note,name\n1,2,M\xc3\xa4rz,Ren\xe9\n3,4,b,\n".to_vec());
    forms.extend(texts.map(|it| it.as_bytes().to_vec()));
    for form in forms {
        let shown = String::from_utf8_lossy(&form);
        let rows = table(&form).unwrap_or_else(|error| panic!("{shown:?}: {error}"));
        assert_eq!(Vec::from_iter(rows.iter().map(|it| &it.1)), ["1/2/März", "3/4/b"], "{shown:?}");
    }
}

#[test]
fn lines_are_counted_as_an_editor_counts_them() {
    for end in ["\n", "\r\n", "\r"] {
        let text = "title\nfrom,to,note,x\n\n1,2,a,\"b\nc\"\n3,4,d,\n".replace('\n', end);
        assert_eq!(table(text), Ok(vec![(4, "1/2/a".into()), (6, "3/4/d".into())]));
    }
}

#[test]
fn a_table_that_could_be_misread_is_refused_with_its_cause() {
    let missing = |missing| Flaw::MissingColumn { missing, all: "from,to,note".into() };
    let long = format!("from,to,note\n1,2,{}\n", "x".repeat(MAX_LINE_BYTES));
    let unmarked = utf16("from,to,note\n", u16::to_le_bytes);
    let cases: [(&[u8], _, _); _] = [
        (b"", 1, missing("from")),
        (b"title\nfrom;too;note\n1;2;a\n", 2, missing("to")),
        (b"1,2,a\nfrom,to,note\n3,4,b\n", 1, missing("from")),
        (b"from,to,note,To\n", 1, Flaw::RepeatedColumn("to")),
        (b"from,to,note\n1,2\n", 2, Flaw::Width { found: 2, wanted: 3 }),
        (b"from,to,note\n1,2,3,4\n", 2, Flaw::Unnamed { found: 4, named: 3 }),
        (b"from;to;note;\n1;2;INV 417;418\n", 2, Flaw::Unnamed { found: 4, named: 3 }),
        (b"from,to,note,x\n1,2,3,4,\n", 2, Flaw::Width { found: 5, wanted: 4 }),
        (b"from,to,note,\"\n1,2,a,\n", 1, Flaw::OpenQuote),
        (b"from,to,note,x\n1,2,a,\"Jo\n3,4,b,Al\n", 2, Flaw::OpenQuote),
        (b"from,to,note,x\n1,2,a,\"Jo\n3,4,b,Al\"\n", 2, Flaw::OpenQuote),
        (b"from,to,note\n1,2,\"a\n\"\n", 2, Flaw::OpenQuote),
        (b"from,to,note\n1,2,M\xe4rz\n", 2, Flaw::NotText),
        (&unmarked, 1, Flaw::NotText),
        (long.as_bytes(), 2, Flaw::TooLong),
    ];
    for (text, line, flaw) in cases {
        assert_eq!(table(text), Err(BadRow { line, flaw }), "{}", text.escape_ascii());
    }
}

#[test]
fn input_with_no_end_is_refused() {
    let endless = Table::new(io::repeat(b'x'), NAMES).err();
    assert_eq!(endless, Some(BadRow { line: 1, flaw: Flaw::TooLong }));
}

#[test]
fn each_row_of_a_list_has_its_own_separator() {
    let text =
        "\u{feff}1  2 a,b \n\n\"1\",\"2\",\"a,b\"\r\n,,\n1\t2\ta,b\r1 ; 2 ; a,b;\n1 2 \"a,b\"";
    let (mut list, mut row) = (List::new(text.as_bytes()), Row::default());
    for (line, has_line_break) in [(1, true), (3, true), (5, true), (6, true), (7, false)] {
        assert_eq!(list.read(&mut row), Ok(true));
        let cells = Vec::from_iter(row.cells().take(row.width()).map(|it| it.text().unwrap()));
        assert_eq!(cells, ["1", "2", "a,b"]);
        assert_eq!((row.line, row.has_line_break), (line, has_line_break));
    }
    assert_eq!(list.read(&mut row), Ok(false));
}

#[test]
fn a_list_gives_a_row_without_waiting_for_the_next() {
    let (reader, mut writer) = io::pipe().unwrap();
    let (mut list, mut row) = (List::new(reader), Row::default());
    io::Write::write_all(&mut writer, b"1 2\r\n3 4\r\n\n5 ").unwrap();
    assert_eq!((list.read(&mut row), row.line), (Ok(true), 1));
    assert_eq!((list.read(&mut row), row.line), (Ok(true), 2));
}

#[test]
fn a_whole_file_is_read_as_windows_saves_it() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let read = |bytes: &[u8]| {
        fs::write(&file, bytes).unwrap();
        read_to_string(&file).map_err(|error| error.to_string())
    };
    let marked = "\u{feff}zone = \"é\"\n";
    for form in [&marked.as_bytes()[3..], marked.as_bytes(), &utf16(marked, u16::to_le_bytes)] {
        assert_eq!(read(form), Ok("zone = \"é\"\n".into()));
    }
    assert_eq!(read(b"zone = \"\xe9\"\n"), Err(Flaw::NotText.to_string()));
}
