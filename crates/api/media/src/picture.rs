//! The sizes of thumbnails, and shrinking a picture to one.

use std::{
    fmt,
    io::{self, Cursor, Read, Write},
    process::ExitCode,
    str::FromStr,
};

use halyard_model::{Error, Result};
use image::{
    DynamicImage, ImageDecoder, ImageError, ImageFormat, ImageReader, ImageResult,
    codecs::jpeg::JpegEncoder,
    error::{LimitError, LimitErrorKind},
};
use ruma::media::Method;

pub const MOST_PIXELS: u64 = 50_000_000;
/// The exit code for a picture with more. Any other failure means that it cannot be read.
pub const TOO_MANY_PIXELS: u8 = 3;
const MOST_DECODED_BYTES: u64 = 4 * MOST_PIXELS;
const JPEG_QUALITY: u8 = 80;

/// The spec's five, and larger ones for dense screens. Being few, they bound what a file adds.
const SIZES: [Size; 8] = [
    Size::Crop(32),
    Size::Crop(96),
    Size::Crop(256),
    Size::Crop(512),
    Size::Scale(320, 240),
    Size::Scale(640, 480),
    Size::Scale(800, 600),
    Size::Scale(1600, 1200),
];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Size {
    /// The middle square.
    Crop(u32),
    /// All of the picture, within a width and a height.
    Scale(u32, u32),
}

impl Size {
    /// The smallest that is no smaller than asked. `None` stands for the file itself.
    pub(crate) fn covering(
        method: Option<Method>,
        width: u64,
        height: u64,
    ) -> Result<Option<Self>> {
        let may_crop = match method {
            Some(Method::Crop) => width == height,
            Some(Method::Scale) | None => false,
            Some(_) => return Err(Error::invalid_param("`method` must be crop or scale")),
        };
        if width == 0 || height == 0 {
            return Err(Error::invalid_param("`width` and `height` must be at least 1"));
        }
        Ok(SIZES.into_iter().find(|size| match *size {
            Self::Crop(side) => may_crop && width <= side.into(),
            Self::Scale(wide, high) => width <= wide.into() && height <= high.into(),
        }))
    }

    pub(crate) fn query(self) -> String {
        match self {
            Self::Crop(side) => format!("?method=crop&width={side}&height={side}"),
            Self::Scale(width, height) => format!("?method=scale&width={width}&height={height}"),
        }
    }
}

impl fmt::Display for Size {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Crop(side) => write!(f, "crop-{side}"),
            Self::Scale(width, height) => write!(f, "scale-{width}x{height}"),
        }
    }
}

impl FromStr for Size {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        SIZES.into_iter().find(|size| size.to_string() == text).ok_or("there is no such size")
    }
}

/// All that `halyard thumbnail` does. It yields the processor to everything else on the machine.
pub fn shrink_standard_input(size: Size) -> io::Result<ExitCode> {
    _ = rustix::process::nice(19);
    let mut file = Vec::new();
    io::stdin().read_to_end(&mut file)?;
    Ok(match shrink(&file, size) {
        Ok(thumbnail) => {
            io::stdout().write_all(&thumbnail)?;
            io::stdout().flush()?;
            ExitCode::SUCCESS
        }
        Err(ImageError::Limits(_)) => TOO_MANY_PIXELS.into(),
        Err(_) => ExitCode::FAILURE,
    })
}

/// A JPEG, or a PNG if the picture has transparency. It is never enlarged.
fn shrink(file: &[u8], size: Size) -> ImageResult<Vec<u8>> {
    let mut reader = ImageReader::new(Cursor::new(file)).with_guessed_format()?;
    let mut limits = image::Limits::default();
    limits.max_alloc = Some(MOST_DECODED_BYTES);
    reader.limits(limits);
    let mut decoder = reader.into_decoder()?;
    let (width, height) = decoder.dimensions();
    if u64::from(width) * u64::from(height) > MOST_PIXELS
        || decoder.total_bytes() > MOST_DECODED_BYTES
    {
        return Err(ImageError::Limits(LimitError::from_kind(LimitErrorKind::DimensionError)));
    }
    let orientation = decoder.orientation()?;
    let mut picture = DynamicImage::from_decoder(decoder)?;
    picture.apply_orientation(orientation);

    let (width, height) = (picture.width(), picture.height());
    let small = match size {
        Size::Crop(side) => {
            let square = width.min(height);
            let middle =
                picture.crop_imm((width - square) / 2, (height - square) / 2, square, square);
            middle.thumbnail_exact(side.min(square), side.min(square))
        }
        Size::Scale(wide, high) => picture.thumbnail(wide.min(width), high.min(height)),
    };
    let mut encoded = Cursor::new(Vec::new());
    let pixels = small.to_rgba8();
    if pixels.pixels().any(|pixel| pixel[3] < u8::MAX) {
        pixels.write_to(&mut encoded, ImageFormat::Png)?;
    } else {
        JpegEncoder::new_with_quality(&mut encoded, JPEG_QUALITY).encode_image(&small.to_rgb8())?;
    }
    Ok(encoded.into_inner())
}

#[cfg(test)]
mod tests {
    use image::{GenericImageView, ImageEncoder, Rgba, RgbaImage};

    use super::*;

    fn shrunk(file: &[u8], size: Size) -> (ImageFormat, (u32, u32)) {
        let thumbnail = shrink(file, size).unwrap();
        let format = image::guess_format(&thumbnail).unwrap();
        (format, image::load_from_memory(&thumbnail).unwrap().dimensions())
    }

    fn plain(width: u32, height: u32, alpha: u8, format: ImageFormat) -> Vec<u8> {
        let mut file = Cursor::new(Vec::new());
        RgbaImage::from_pixel(width, height, Rgba([9, 9, 9, alpha]))
            .write_to(&mut file, format)
            .unwrap();
        file.into_inner()
    }

    #[test]
    fn a_request_gets_the_next_size_up() {
        let size = |method, width, height| Size::covering(method, width, height).unwrap();
        assert_eq!(size(Some(Method::Crop), 33, 33), Some(Size::Crop(96)));
        assert_eq!(size(Some(Method::Crop), 300, 100), Some(Size::Scale(320, 240)));
        assert_eq!(size(None, 32, 241), Some(Size::Scale(640, 480)));
        assert_eq!(size(None, 1601, 1), None);
    }

    #[test]
    fn pictures_keep_their_shape_and_transparency_and_never_grow() {
        use ImageFormat::{Gif, Jpeg, Png, WebP};
        for format in [Png, Gif, WebP] {
            assert_eq!(
                shrunk(&plain(400, 100, 255, format), Size::Scale(320, 240)),
                (Jpeg, (320, 80))
            );
            assert_eq!(shrunk(&plain(400, 100, 0, format), Size::Crop(96)), (Png, (96, 96)));
        }
        assert_eq!(shrunk(&plain(40, 10, 255, Png), Size::Scale(320, 240)).1, (40, 10));
        assert_eq!(shrunk(&plain(40, 10, 255, Png), Size::Crop(32)).1, (10, 10));
        assert_eq!(shrunk(&plain(9000, 1, 255, Png), Size::Scale(320, 240)).1, (320, 1));
    }

    #[test]
    fn a_photo_taken_sideways_is_turned() {
        let mut file = Vec::new();
        let mut encoder = JpegEncoder::new(&mut file);
        let turned = b"MM\0*\0\0\0\x08\0\x01\x01\x12\0\x03\0\0\0\x01\0\x06\0\0\0\0\0\0";
        encoder.set_exif_metadata(turned.to_vec()).unwrap();
        encoder.encode_image(&image::RgbImage::new(480, 240)).unwrap();
        assert_eq!(shrunk(&file, Size::Scale(320, 240)).1, (120, 240));
    }
}
