//! No test here calls any address but that of a listener which it has opened itself.

mod roles;

use std::{
    fs,
    io::{BufRead, BufReader, Write},
    net::{Ipv4Addr, TcpListener},
    os::unix::fs::PermissionsExt,
    thread,
};

use kedge_store::objects::{ObjectError, Want};
use tempfile::TempDir;

use super::*;

const CREDENTIALS: &str = "access_key_id = \"KEYID42\"\nsecret_access_key = \"SECRET42\"\n";

fn s3<'a>(endpoint: &'a str, credentials: &'a str) -> Location<'a> {
    Location { url: "s3://bucket/prefix", endpoint, region: "", credentials }
}

fn folder_with(credentials: impl AsRef<[u8]>) -> TempDir {
    let folder = TempDir::new().unwrap();
    fs::write(folder.path().join("keys"), credentials).unwrap();
    folder
}

/// Gives every request the same answer. Tells its address.
fn serve(answer: String) -> String {
    serve_by_head(move |_| answer.clone())
}

fn serve_by_head(answer: impl Fn(String) -> String + Send + 'static) -> String {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
    let endpoint = format!("http://{}", listener.local_addr().unwrap());
    thread::spawn(move || {
        for mut stream in listener.incoming().flatten() {
            let head = BufReader::new(&stream).lines().map_while(Result::ok);
            let head = head.take_while(|line| !line.is_empty()).collect();
            drop(stream.write_all(answer(head).as_bytes()));
        }
    });
    endpoint
}

#[test]
fn a_directory_keeps_lists_and_removes_objects_and_is_never_made() {
    let folder = TempDir::new().unwrap();
    let objects =
        Location { url: "objects", ..Location::default() }.open(folder.path()).unwrap().unwrap();
    assert!(matches!(objects.put("a/b/1".into(), vec![1]), Err(ObjectError::Unavailable(_))));
    assert!(matches!(objects.get("a/b/1".to_owned()), Err(ObjectError::Unavailable(_))));

    fs::create_dir(folder.path().join("objects")).unwrap();
    assert_eq!(objects.folders("a"), Ok(vec![]));
    objects.put_all(vec![("a/b/1".into(), vec![0]), ("a/bc/1".into(), vec![9])]).unwrap();
    objects.put("a/b/1".into(), vec![1, 2, 3]).unwrap();
    assert_eq!(objects.get(Want { name: "a/b/1".into(), range: Some(1..3) }), Ok(vec![2, 3]));
    objects.remove("a/b").unwrap();
    assert_eq!(objects.get("a/b/1".to_owned()), Err(ObjectError::Missing("a/b/1".into())));
    assert_eq!(objects.folders("a"), Ok(vec!["bc".into()]));
}

#[test]
fn s3_needs_an_endpoint_and_credentials_and_no_message_quotes_them() {
    let endpoint = serve(String::new());
    let open = |location: Location, file: &str| {
        let refusal = location.open_in(folder_with(file).path(), &|_| None).map(drop).unwrap_err();
        assert!(!refusal.to_string().contains("42\""), "{refusal}");
        assert!(!refusal.to_string().contains("SECRET"), "{refusal}");
        refusal
    };
    assert!(matches!(open(s3(&endpoint, ""), CREDENTIALS), LocationError::NoCredentials));
    assert!(matches!(open(s3(&endpoint, "absent"), CREDENTIALS), LocationError::Unreadable { .. }));
    let with_user = endpoint.replace("//", "//me:SECRET42@");
    for endpoint in ["", "bucket", &with_user, &format!("{endpoint}/?key=SECRET42")] {
        assert!(matches!(open(s3(endpoint, "keys"), CREDENTIALS), LocationError::Endpoint));
    }
    for file in [
        "",
        &CREDENTIALS.replace('"', ""),
        &CREDENTIALS.replace("KEYID42", ""),
        &CREDENTIALS.replace("42", "\\n"),
    ] {
        assert!(matches!(open(s3(&endpoint, "keys"), file), LocationError::Credentials { .. }));
    }
    for url in ["s3://", "s3://me:SECRET42@bucket", "gs://bucket"] {
        let location = Location { url, ..s3(&endpoint, "keys") };
        assert!(matches!(open(location, CREDENTIALS), LocationError::Url));
    }
    let location = Location { url: "bucket", ..s3(&endpoint, "keys") };
    assert!(matches!(open(location, CREDENTIALS), LocationError::NotS3));
    let as_notepad_saves_it = format!("\u{feff}{}", CREDENTIALS.replace('\n', "\r\n"));
    assert!(s3(&endpoint, "keys").open(folder_with(as_notepad_saves_it).path()).is_ok());
}

#[test]
fn a_servers_refusal_is_told_without_the_credentials_that_it_quotes() {
    for body in ["<Error><Code>Denied</Code><Id>KEYID42</Id></Error>", "Denied KEYID42 SECRET42"] {
        let length = body.len();
        let endpoint = serve(format!("HTTP/1.1 403 No\r\ncontent-length: {length}\r\n\r\n{body}"));
        let objects = s3(&endpoint, "keys").open(folder_with(CREDENTIALS).path()).unwrap().unwrap();
        let said = objects.get("name".to_owned()).unwrap_err().to_string();
        assert!(
            said.contains("Denied") && !said.contains("KEYID") && !said.contains("SECRET"),
            "{said}"
        );
    }
}

#[test]
fn a_redirect_is_not_followed() {
    let elsewhere = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
    let address = elsewhere.local_addr().unwrap();
    let endpoint = serve(format!(
        "HTTP/1.1 307 Go\r\nlocation: http://{address}/\r\ncontent-length: 0\r\n\r\n"
    ));
    let objects = s3(&endpoint, "keys").open(folder_with(CREDENTIALS).path()).unwrap().unwrap();
    assert!(matches!(objects.get("name".to_owned()), Err(ObjectError::Unavailable(_))));
    elsewhere.set_nonblocking(true).unwrap();
    assert!(elsewhere.accept().is_err());
}

#[test]
fn an_endpoint_that_names_the_bucket_is_refused() {
    let open = |endpoint| s3(endpoint, "keys").open(folder_with(CREDENTIALS).path()).map(drop);
    for endpoint in ["http://bucket.s3.invalid", "http://bucket.s3-west.invalid:9000"] {
        assert!(matches!(open(endpoint), Err(LocationError::BucketInEndpoint)));
    }
    for endpoint in ["http://s3.invalid", "http://bucket.invalid"] {
        open(endpoint).unwrap();
    }
}

fn directory() -> (TempDir, Arc<dyn Objects>) {
    let folder = TempDir::new().unwrap();
    let objects = Location { url: ".", ..Location::default() }.open(folder.path());
    (folder, objects.unwrap().unwrap())
}

#[test]
fn a_range_beyond_an_objects_end_has_no_bytes_and_is_no_outage() {
    let (_folder, objects) = directory();
    for length in [0, 3, 4] {
        objects.put("cut".into(), vec![1; length]).unwrap();
        assert_eq!(objects.get(Want { name: "cut".into(), range: Some(4..8) }), Ok(vec![]));
    }
}

#[test]
fn a_killed_writers_draft_goes_with_its_folder() {
    let (folder, objects) = directory();
    objects.put("a/b/1".into(), vec![1]).unwrap();
    fs::write(folder.path().join("a/b/2#1"), [2]).unwrap();
    objects.remove("a/b").unwrap();
    assert!(!folder.path().join("a/b").exists());
}

#[test]
fn whoever_may_write_to_the_directory_may_write_in_its_old_and_new_folders() {
    let (folder, objects) = directory();
    objects.put("a/1".into(), vec![1]).unwrap();
    fs::set_permissions(folder.path(), fs::Permissions::from_mode(0o777)).unwrap();
    objects.put("a/b/c/1".into(), vec![1]).unwrap();
    for name in ["a", "a/b", "a/b/c"] {
        let mode = fs::metadata(folder.path().join(name)).unwrap().permissions().mode();
        assert_eq!(mode & 0o777, 0o777, "{name}");
    }
}

fn answer(status: &str, body: &str) -> String {
    let length = body.len();
    format!(
        "HTTP/1.1 {status}\r\netag: \"1\"\r\nconnection: close\r\ncontent-length: {length}\r\n\r\n{body}"
    )
}

#[test]
fn a_put_has_a_checksum_if_and_only_if_the_server_needs_one() {
    let refusal = "<Error><Code>InvalidRequest</Code><Message>Content-MD5 OR x-amz-checksum- HTTP \
                   header is required</Message></Error>";
    for needs_one in [true, false] {
        let endpoint =
            serve_by_head(move |head| match head.contains("x-amz-checksum-") == needs_one {
                true => answer("200 OK", ""),
                false => answer("400 No", refusal),
            });
        let objects = s3(&endpoint, "keys").open(folder_with(CREDENTIALS).path()).unwrap().unwrap();
        (0..2).for_each(|_| objects.put("name".into(), Vec::new()).unwrap());
    }
}

#[test]
fn a_failure_is_told_with_its_cause() {
    let refusal =
        answer("403 No", "<Error><Code>Denied</Code><Message>Out of quota</Message></Error>");
    for (answer, cause) in [(refusal, "Out of quota"), (String::new(), "connection closed")] {
        let endpoint = serve(answer);
        let objects = s3(&endpoint, "keys").open(folder_with(CREDENTIALS).path()).unwrap().unwrap();
        let said = objects.get("name".to_owned()).unwrap_err().to_string();
        assert!(said.contains(cause), "{said}");
    }
}

#[test]
fn a_server_without_bulk_deletes_has_its_objects_deleted() {
    let listing = "<ListBucketResult><Contents><Key>prefix/old/1</Key><Size>1</Size>\
                   <LastModified>2020-01-01T00:00:00.000Z</LastModified></Contents></ListBucketResult>";
    let (deletes, deleted) = std::sync::mpsc::channel();
    let endpoint = serve_by_head(move |head| match head.to_lowercase() {
        head if head.starts_with("get ") => answer("200 OK", listing),
        head if head.starts_with("delete /bucket/prefix/old/1 ") => {
            deletes.send(()).unwrap();
            answer("204 Gone", "")
        }
        _ => answer("405 No", ""),
    });
    let objects = s3(&endpoint, "keys").open(folder_with(CREDENTIALS).path()).unwrap().unwrap();
    objects.remove("old").unwrap();
    assert_eq!(deleted.try_iter().count(), 1);
}

const NO_SUCH_KEY: &str = "<Error><Code>NoSuchKey</Code></Error>";

fn store_that_answers(answer: impl Fn(String) -> String + Send + 'static) -> Arc<dyn Objects> {
    let endpoint = serve_by_head(answer);
    s3(&endpoint, "keys").open(folder_with(CREDENTIALS).path()).unwrap().unwrap()
}

fn is_outage<T>(result: Result<T, ObjectError>) -> bool {
    matches!(result, Err(ObjectError::Unavailable(_)))
}

#[test]
fn an_object_is_missing_only_if_the_store_itself_says_so() {
    let whole_and_part = [None, Some(1..2)].map(|range| Want { name: "a/1".into(), range });
    let foreign = ["", "404 page not found", "<html>NoSuchKey</html>"];
    for body in foreign.into_iter().chain(["<Error><Code>NoSuchBucket</Code></Error>"]) {
        let objects = store_that_answers(move |_| answer("404 Not Found", body));
        assert!(objects.get_all(&whole_and_part).into_iter().all(is_outage), "{body}");
    }
    let objects = store_that_answers(|_| answer("404 Not Found", NO_SUCH_KEY));
    assert_eq!(objects.get_all(&whole_and_part), vec![Err(ObjectError::Missing("a/1".into())); 2]);
}

#[test]
fn only_a_listing_shows_a_folder_to_be_empty() {
    let pages = [("404 Not Found", "no route"), ("404 Not Found", NO_SUCH_KEY)];
    for (status, body) in pages.into_iter().chain([("200 OK", "<html><p>Welcome</p></html>")]) {
        let objects = store_that_answers(move |_| answer(status, body));
        assert!(is_outage(objects.files("a")) && is_outage(objects.folders("a")), "{body}");
        assert!(is_outage(objects.remove("a")), "{body}");
    }
    let objects = store_that_answers(|_| answer("200 OK", "<ListBucketResult/>"));
    assert_eq!(objects.files("a"), Ok(vec![]));
}

#[test]
fn a_gateways_404_is_no_write_and_no_deletion() {
    let listing = "<ListBucketResult><Contents><Key>prefix/old/1</Key><Size>1</Size>\
                   <LastModified>2020-01-01T00:00:00.000Z</LastModified></Contents></ListBucketResult>";
    for (body, is_gone) in [("404 page not found", false), (NO_SUCH_KEY, true)] {
        let objects = store_that_answers(move |head| match head.starts_with("GET ") {
            true => answer("200 OK", listing),
            false => answer("404 Not Found", body),
        });
        assert_eq!(objects.remove("old").is_ok(), is_gone);
        assert!(is_outage(objects.put("new".into(), Vec::new())));
    }
}

#[test]
fn a_long_object_is_sent_whole_and_its_refusal_is_told() {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
    let endpoint = format!("http://{}", listener.local_addr().unwrap());
    let object = Vec::from_iter((0..300_001_u32).map(|it| (it % 251) as u8));
    let server = thread::spawn(move || {
        ["200 OK", "403 No"].map(|status| {
            let mut stream = BufReader::new(listener.accept().unwrap().0);
            (&mut stream).lines().map_while(Result::ok).find(String::is_empty);
            let mut body = vec![0; 300_001];
            std::io::Read::read_exact(&mut stream, &mut body).unwrap();
            stream.get_mut().write_all(answer(status, "Denied").as_bytes()).unwrap();
            body
        })
    });
    let objects = s3(&endpoint, "keys").open(folder_with(CREDENTIALS).path()).unwrap().unwrap();
    assert_eq!(objects.put("name".into(), object.clone()), Ok(()));
    let said = objects.put("name".into(), object.clone()).unwrap_err().to_string();
    assert!(said.contains("Denied"), "{said}");
    assert!(server.join().unwrap().iter().all(|it| *it == object));
}
